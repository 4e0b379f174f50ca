# Pumping the socket from a second goroutine

**Problem.** `disaster.yaml` puts 24,750 calls on one shard: 900,000 packets a second at each replica. That filled its loops, so second legs were being shed when a node died. Meanwhile 18 of the machine's 32 processors were idle.
In the serving loop's profile, reading had 12% and sending 12%. System calls were 28% of an anchor's.

| option | verdict |
|---|---|
| Loops that split the sessions | Not built. The mesh, admission and on-board calls are each one state machine for all of a node's sessions. |
| A goroutine for reading and another for sending (reasoned) | The lab's links share state between the two, and one goroutine has time for both. |
| `SCHED_FIFO` on a shared machine too | Two runs dropped 0 and 16,867 calls, against 14,605 and 24,750. In `full-footprint.yaml` it starved the crowds, and all but two calls dropped. |
| One goroutine that drives the whole socket while the loop is crowded | Chosen. It is a `udp.Socket` around another, so no state machine changes. |

With it came three smaller savings, which were not timed apart:

- In a build with a profile, `sha256.Sum256` allocates three times. Every signal derives a key, so that was 5% of the loop; it is now about 1%.
- A storm made the source collect its garbage three times a second. A pressed node now allows three times as much.
- A report's counts, a reading's timer and a call's emergency state are fetched ahead. Their waits were 2 to 3% each.

In turn, on 32 AMD processors, with the same seeds. "Withheld" is how long the host kept the machine's processors waiting.

| | withheld, s | calls dropped | not clear | frames lost | gap p99; p99.9, ms | nodes' time, s |
|---|---|---|---|---|---|---|
| Before | 24 | 63 | 65 | 7,131 | 96; 241 | 122 |
| After | 0.5 | 0 | 0 | 0 | 45; 68 | 136 |
| Before | 15 | 0 | 0 | 581 | 86; 142 | 118 |
| After | 118 | 0 | 0 | 14 | 70; 138 | 152 |
| Before | 25 | 123 | 833 | 20,458 | 80; 180 | 118 |
| After | 93 | 0 | 0 | 2,172 | 75; 170 | 149 |

"After" also had [a wider window for the log](bug-810-log-lags-behind-a-busy-loop.md). In its calm run the loops were 71% busy before the storm, where they had been about 90%, and 91% after the death.
Two later runs on a slower machine, without that window and with it, lost no frame; their gaps were 124 and 75 ms.
The nodes take about a tenth more time in all. So on 18 processors, which the scenario fills, a first form of the pump did not help: 20,321 calls dropped with it, and 24,688 without.

**The scenario still fails,** on its bound of 50 ms for the gap. With 600 phones the p99.9 is already 39 ms, so no loop may fall 10 ms behind. The calm run's were up to 57 ms behind.
The profile is flat now. What could still leave the loop is sealing, for the radio and the mesh: about 13%. Decoding reports and answers with no allocation would save 4%.

**Guessed wrong:** that parcels could grow by `append`, and spare ones be left to the collector. Under a backlog they were 1.4 GB of garbage in one run, and the pump gained nothing.

## Three shards need a larger machine

`full-footprint.yaml` has nearly twice the frames. On the same 32 processors, with no pump, two runs dropped 18,899 and 15,632 calls. The kernel's `schedstat` shows why, two seconds *before* the storm:

| | running, processors | threads waiting for one |
|---|---|---|
| The lab's crowds and their gateways | 13.4, 13.1 | 19, 17 |
| The source plane | 6.5, 5.9 | 5, 5 |
| The anchors | 4.0, 3.8 | 6, 5 |
| The planes that relay | 1.5, 1.5 | 3, 3 |

The host withheld two more. Every process was stalling for 30 to 110 ms, and the storm adds a fifth. Admission's refusals came only after that, and thousands of calls had dropped before them.
It is no regression: at a third of the size on ten processors, cd0bc24 dropped 8,204 calls of 8,250, and this code 6,675. A lone run each, beside other work, says no more than that both need more processors.
The crowds are half of the load, so a pass needs cheaper phones, faster processors, or the phones on another machine.
