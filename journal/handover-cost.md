# Where a storm's processor time goes

**Problem.** A call's handover was put at 1.3 ms of node time, ten times an idle phone's, and the control loop, the log and the collector were suspected.
The goals were 0.55 of 765f78d's node time in `one-storm` and in ten of Tidewater's planes, and `burst` as quick as at 8f60866. Both are missed.

**The profile says otherwise.** These are shares of all the nodes' time, on 3 processors.

| | one plane of Tidewater | a third of `one-storm`, 1 ms turns |
|---|---|---|
| The packet loop | 67% | 76% |
| of which waiting, reading and sending | 28% | 38% |
| The control loop | 12% | 6% |
| The collector | 4% | under 3% |
| The log's disk | 2% | 2% |

So a control plane that cost nothing would leave over 0.8. What a storm adds for calls is mostly that two planes and their anchors all turn, each with half the frames.
In `burst`, which has no calls, a handover costs about 35 µs over all nine nodes.

| tried | result |
|---|---|
| No expanded key for an idle phone, and a session shared between the loops: see [session-held-once.md](session-held-once.md) | Kept. A twentieth of `burst`. |
| `bundle: 3ms` in `one-storm` | 38.0 s against 38.4. Busy nodes already lengthen their turns. |
| One anchor for each plane | A tenth less, but [uneven](anchors-by-load.md). |

| on 32 processors | before | now |
|---|---|---|
| `one-storm`, node time | 44.4 and 47.6 s at 765f78d | 38.4 and 44.6 s |
| Ten planes, node time | 346 s at 765f78d | 373 s |
| `burst` | 0.11 to 0.14 s at 8f60866 | 0.18 to 0.21 s |
| `burst`, with `sizing.crowd_phones=5000` | 0.09 to 0.12 s at 8f60866 | 0.10 to 0.12 s |

`burst` measures its one crowd: 25,000 phones at 7 µs each, on one goroutine. With five crowds the cores are as quick as they were. Since 8f60866 each phone pings its target first.
Leaving that to scouts was not built: in a burst every phone would ask before the first proof, and all would be sent to try.
