# Bug 308: `renew` beside systemd moved a shard to second disks

**Found by** a model testing the operator's tools on the packaged units.

**How it showed.** A shard ran as the units run it, with its disks in `/var/lib/baton`. `credentials renew`, without `--no-start`, started each node itself on an empty `data/NAME` before its unit could.
All three refilled, and `status` said that all was well. After a reboot the units started on the old disks: a confirmed top-up and a bar were gone (3 of 3).

**Cause.** The commands took any stopped node with an address of this machine for theirs. Nothing recorded which disk a node ran on.

**Fix.** Two rules, in `deploy/disks.go`.

- `apply`, `credentials` and `repair` start only a node that has run from their directory, is new, or is being moved to the machine. A move leaves an empty disk behind before it is published, so a second run starts the node too.
- No command, `up` and `replace` included, starts a node that is known to have a disk elsewhere. A node notes such a disk in `run/NAME.disk`. The packaged units cannot write there, so their directories are looked at, if `/etc/baton` holds the same federation.

**Other ways.** The shard cannot refuse the old disks: when all three return, nobody is left who knows better. Asking the running node for its disk misses a unit that is stopped. Making `--no-start` the default would break every script that follows the manual.

**Cost.** After `run/` and `data/NAME` are both deleted, `apply` no longer starts that node; `baton up NAME` does. A supervisor with directories of its own, whose nodes can write no note, is known only by the first rule, so a `baton up` by hand still starts its stopped node empty.

**Test.** `TestNoCommandGivesASupervisedNodeASecondDisk`, `TestNoCommandStartsANodeWhoseDiskIsElsewhere`.
