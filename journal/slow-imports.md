# An import that slows down in place of failing

**Problem.** With 300 cores and 40 million subscribers, five nodes to a machine, provisioning failed twice with "the shard did not answer".

It was made small in two ways, each on 3 processors.

| case | 765f78d | now |
|---|---|---|
| 72 ground nodes, and 40 imports of 30,000 rows at once | 9 of 40 failed, in 43 s | All finished, in 44 s and in 38 s |
| One import of 1.5 million rows, while two replicas of one shard are stopped for 20 s | Failed | Finished in 31 s, and said twice what it was waiting for |

With 36 nodes and 30 imports, 765f78d did not fail. The fault needs the shards' queues to pass 5 s.

**Causes.** There were two.

1. Nothing bounded the work under way. A batch asks every home whether it has these IMSIs, writes, and asks again. When one of those answers takes 5 s the batch fails, with most of
   its work done, and its client sends it again. So past that point more load means less done.
2. The client gave each batch 10 s, however well the import was going. A stalled disk outlasts that.

| option | verdict |
|---|---|
| Longer limits | Not built. The queues would grow to fill them, and the control loop's heartbeats wait in the same queue. |
| The client narrows its window when answers are slow | Not built. It would help only our own client, and forty of them each at one batch are still too many. |
| A node works on four large batches at a time, and rests after a slow one. Others wait unread, and get 429 after 5 s. | Chosen. The bound holds for any number of clients. Small batches pass by, so one SIM never waits behind an import. |
| A client that has made headway waits four minutes for more, and one that has made none fails in 10 s | Built first. With 84 nodes and 40 imports of 60,000 rows, one import still failed at its first batches. (765f78d had failed five, and finished nine, after 150 s.) |
| Any import waits four minutes for headway, and says every 10 s what for | Chosen. A hundred rows or fewer still fail in 10 s. |

A batch keeps its identity through the wait, so a shard applies it once. Four minutes is within the five for which a shard can tell a repeat.

**Past that.** With 84 nodes on 3 processors the federation itself gives way. The mesh takes three quarters of the time, and shards elect again and again.
The imports wait, and say so, but none of 40 finished in three minutes.

**Not done.** A snapshot still encoded every subscriber in one turn of the control loop, until [bug 220](bug-220-snapshot-costs-an-election.md) was fixed. The run with 300 cores needs separate machines.
