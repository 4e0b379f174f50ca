# Bug 810: a busy shard lost its forwarding leases in an election

In two runs of `disaster.yaml`, the source's surviving replicas stopped forwarding about 2.2 s after their leader died, for up to a second. One of those runs was on a calm machine, and dropped 14,605 calls.

A forwarding lease lasts 3 s, and an election took 0.8 s. But a follower's lease begins only once it has applied what was committed when it asked. In a trace of an overloaded follower, the lease left fell from 2.9 to 1.55 s before any node had died.

**Cause.** The log crosses the packet loops, and the mesh allowed 256 KiB in flight inside a core, however long that waited in their sockets. The pace also gave only 2 ms of credit for each turn of under 15 ms, and was spread over a round trip that includes the sender's own queue.
That is inferred from the simulation below: the failing runs did not record the log's backlog.

| MB/s between two replicas with turns of 12 ms | the receiver 120 ms behind | the sender | both |
|---|---|---|---|
| Before | 3.0 | 1.0 | 0.5 |
| A window more for each 20 ms of such waits, up to eight | 12.5 | 2.7 | 3.2 |
| And a whole turn's credit while either is behind | 12.5 | 15.6 | 7.8 |

With the second row, three runs never had under 2.1 s of lease, and no backlog. Neither applies on a route that queues or loses.

**Guessed wrong:** that the queue alone would show it. With turns of 4 ms and a queue of 80, the old code passed 9.3 MB/s.
A larger window at all times was not tried, since a ground shard's replicas may share a thin link with its calls.

**Fix.** The table's last row. It was held back for a while, since `TestAStormOntoThinLinksHurtsNoSettledCall` lost a call with it and [another change](proving-a-limit.md#a-third-round). That test [failed about one seed in eight](thinning-as-a-trial.md) with neither.

**Cost.** Up to 2 MiB in flight between two replicas that are behind, where it was 256 KiB.

**Test.** `TestReplicasThatAreBehindWithTheirPacketsStillPassAFootprintsLog`. `disaster.yaml` has not been played with the last row.
