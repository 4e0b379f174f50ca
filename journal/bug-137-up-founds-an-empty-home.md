# Bugs 137 and 193: `up` guessed when a shard was new

**Found by** a model testing the operator's tools.

**How it showed.** Plain `baton up`, with the data's volume not mounted, brought a home up empty, and all was well (137). On several machines, the manual's plain `up` after a restore never became ready, and `--first-start` was ignored from then on (193).

**Cause.** One guess, wrong both ways: a shard was new if the machine had no pid file and no data directory of it.

**Fix.** A new node is enrolled with a permit, `first-start/NAME`, which the node deletes as it starts. Plain `up` founds only a whole shard with permits, and refuses one with neither permits nor disks. A node's first disk on a machine is marked `newcomer`. While that mark is there and the disk has joined no shard, `--first-start` is still given, and restarts a node that is waiting. A wiped disk loses the mark and leaves the pid file, so it gets none. `init` prints `--first-start` when the nodes are not all on its machine. The permits also replace the mark that let a killed `up` be run again.

**Other ways.** A permit in `data/` is hidden by the volume, and comes back when that is unmounted. One in `nodes/NAME` would let plain `up` work on several machines, but the operator's copy would bring it back with every replaced machine.

**Cost.** A federation that is made on one machine and copied, without `first-start/`, to another needs `--first-start`. So does one that an earlier release made and never started.

**Test.** `TestUpFoundsNothingWhileItsVolumeIsAway`, `TestAFirstStartMayFollowAPlainOne`.
