# Bug 220: a snapshot of millions of subscribers cost an election

**Found by** a model that measured large imports.

**How it showed.** The control loop stood still for 0.6 s with 2 million subscribers and 1 s with 4. Followers campaign after 0.6 s.

**Cause.** The whole state was encoded in one turn of the loop, which also sends the heartbeats.

| option | verdict |
|---|---|
| Copy the subscribers' pages when they are first written | Not built. One batch of attaches touches every page, so the copy would come in one turn again, and double the memory. |
| Keep each row's old value until it is encoded | Not built. Sessions, routes, accounts and streams would each need the same, and a write that forgot it would corrupt a snapshot unseen. |
| Pass the leadership on first | Not built. It is an election too, and a follower's loop would still stop. |
| Encode in steps, and apply nothing between them | Chosen. Only `Apply` changes the state, so one condition keeps every table still. |

**Fix.** `Machine.Snapshot` runs as a coroutine, which pauses after every 512 KiB ([now 8 MiB](bug-301-a-snapshot-in-too-many-steps.md)). The replica takes one step at each `Flush`. The bytes are the same as before.
One snapshot serves the disk and every peer that is waiting for one.

The lab, on 8 processors, one run each: a home of one shard imports 4 million subscribers. Then a follower is emptied, and refills while 500 calls move and bars come in.

| | elections after the first | slowest bar | longest silence |
|---|---|---|---|
| Before | 3 | 1,923 ms | 125 ms |
| After | 0 | 777 ms | 55 ms |

With 4 million subscribers the 633 steps took 0.6 to 1.0 s in all. The longest step of each of five snapshots took 10 to 107 ms.

**What is left.** A leader's answers still wait for the whole snapshot, since it applies nothing meanwhile. One that took over 3 s would end that replica's forwarding lease, as it did before: that is some 15 million subscribers
in one shard. Restoring a snapshot is still one turn, but only on a replica that is too far behind to lead or forward.

**Tests.** `TestALongSnapshotCostsNoElection`, `TestASnapshotThatArrivesSupersedesOneUnderWay`, `TestChaosWithLongSnapshots` (3,000 seeds passed) and `TestASnapshotOfManySubscribersIsTakenInSteps`.
