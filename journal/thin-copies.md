# Copying a replica over a thin link

**Problem.** An empty node behind a link of 3 Mbit/s never recovered. A piece of 256 KiB takes 700 ms there, and after 500 ms it asked again for all 16. The repeats queued behind the originals, and after 5 s it started over.
The copy of a log did the same with up to 8 MiB. Raft does it too: it repeats an unanswered append with every heartbeat, which sent 99 MB for 786 kB of entries.

| option | verdict |
|---|---|
| A timer that adapts to the pace of pieces | It has no sample before the first piece, and a dropout still looks like a loss. |
| The source looks at its own queue | The queue belongs to the packet loop, and the replica runs on another. |
| A marker through the same queue | Chosen. The lane keeps its order, so the marker's arrival proves a loss, at any rate. |

In the replica's simulation, with a link that keeps order:

| case | its bytes need | before | now |
|---|---|---|---|
| 26 MiB at 20 Mbit/s, with 700 ms of every 10 s lost | 10.9 s | 11.7 s, and a tenth more bytes | 11.7 s |
| 26 MiB at 3 Mbit/s | 72.7 s | Not within 145 s | 72.9 s |
| 768 KiB of entries by Raft, at 500 kbit/s | 12.6 s | 12.6 s, and then 99 MB of repeats | 12.6 s, and no repeat |

Entries that were committed while a wiped node was down, and are still in the leader's log, cross the link twice: once in its recovery, and again from Raft, whose match index is older.
Telling the leader of them would have to pass by the rules for pairs, and was left.

With real processes in a network namespace, and a snapshot of 12.9 MB, one run each:

| link | its bytes need | before | now |
|---|---|---|---|
| 20 Mbit/s, with 700 ms of every 10 s lost | 5.1 s | 10.4 s | 6.8 s |
| 20 Mbit/s, losing 3% | 5.1 s | | 6.4 s |
| A policer of 20 Mbit/s | 5.1 s | | 4.9 s, with its burst |
| 3 Mbit/s | 34.4 s | Not within 120 s | 38.1 s |
