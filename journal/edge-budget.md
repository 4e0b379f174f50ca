# An edge's budget of calls

**The problem.** An edge that had more packets than time dropped the stale ones, of every call alike. At 1.7 times its capacity all calls dropped, and the core stopped sending to phones that acknowledged too little ([650](bug-650-a-full-edge.md)).

| option | why, or why not |
|---|---|
| A number of calls in the federation file | The same processor took from 1 to 1.7 times as long from one run to the next. |
| Refuse calls from some share of the loop | A storm that fits reaches any such share for a moment. |
| Refuse only once packets have been dropped for 800 ms | Chosen. A [shard](admission.md) waits as long, and for the same reason: a host that stalls looks the same. |

The budget is what would take 60% of the loop, by the time that packets took and the share of them that was dropped. One step at most halves it. It rises by 3% in 100 ms, and ends 10 s after the last refusal.

**The downlink has to stop at its source.** To drop it here means to open it first, which is most of its cost. So the edge sends the gateway the note that a full hop sends.
A serving replica used to drop that note from any phone, so that one could not silence another. It now passes it to gateways, where it silences only the sender's own downlink. Voice from another phone is still delivered.

**A wrong first version.** With each edge on one processor of the Xeon, it dropped 134 calls of `standard-storm`. Signalling has a quarter of a full loop, and by our reading the wave of pages took that quarter from the calls.
UEs that are waking now get little of it while packets wait. That change was not measured by itself.

**What it does not do.** Calls lose frames for the 800 ms before it acts, and some drop in that time. On a third of a processor it swung between 300 and 700 calls every 7 s or so.
A flood of data sets no budget, since to end calls would not cure it.

## Second legs go sooner

A call's second leg to its own core is about a quarter of its cost, by the profile. Calls gave it up once packets took 70% of the loop. They now also do at 35%, if signalling has been behind for 200 ms.
That has a price. In `bad-day` a replica died and another was paused while the edge was pressed, and calls were silent for up to 205 ms. None dropped. Its gain was not measured by itself.
