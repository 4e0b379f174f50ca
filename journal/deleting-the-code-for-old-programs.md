# Deleting the code for old programs

**The problem.** A reviewer counted 370 conditions that served earlier releases. A federation could stay at level 3 or 4 for ever, so each node, gateway, phone and command kept a way to work there, and five open bugs concerned only programs from before 0.7.0.

**The distinction.** A condition either asks the federation file what peers understand, or asks the log by which rules an entry was written. The second kind must stay, since every release's disks must open whole. The first kind can go once no older program may run.

| option | verdict |
|---|---|
| Refuse a file below level 5 | Old disks would need 0.7.0 to be opened. |
| Fold the old rules away too, after `finalise` | A trial could not open a disk of 0.5.0 that 0.7.0 had finalised: its log still had the earlier entries. |
| **Take any file to be at level 5 at least** | Chosen. A node that starts on an old disk replays it by the old rules, and its shard's first leader raises the level. |

So `File.AtLevel` became constant for levels 4 and 5, and a throw-away program folded it out of 79 files. What that left unreachable went by hand: the passing of the file between leaders, deadlines by wall clock, the client's own search of periods, short admission reports, and beacons for phones of level 3.

**What it costs.** Starting this release on older disks cannot be undone, except by a backup. `baton upgrade` and `restart` refuse while another binary runs below level 5.

**For the next release.** Each replica now takes a snapshot soon after its level rises, by the path that purges erased keys. A disk that was finalised at level 6 therefore has no earlier entry.

**A wrong guess.** The layout's form for level 4 looked like part of `upgrade phone-file`. Native phones' files state level 4, so they need it still. And going back after `finalise` used that command to make a file for the old program; `--pool-never-used` does without one.
