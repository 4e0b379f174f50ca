# The peak's verdict

**The problem.** The last two runs of `standard-peak` had ended before their promises were judged, and pods that kept their own time had dropped calls for no known reason (204). [The questions](a-lab-that-can-give-a-verdict.md#at-level-7) were written first.

## The run

4c5bdd7b, seed 65, on 253 shared virtual machines with an MTU of 1,500. Two others had failed their trial. The run took 174 s, of which its check took 11.

**It fails.** But its hosts lost about 3% of their time, where peak 4's lost 19. So it cannot say how much of the difference is the code's.

| | peak 4 | peak 5 |
|---|---|---|
| Calls dropped, of 100,000 | At least 41,000 | 5,840 |
| Gap's median; p99.9, ms | 180; 39,700 | 34; 13,255 |
| Half, and nine tenths, of the idle moves done, s | 8.1; 97.9 | 5.9; 7.4 |
| UEs stranded, of 999,000 | About 275,000 | 25,471 |
| A million attaches, s | 56 | 21 |
| Bills | 39 kB short in all | Each exact, of 34.6 GB |
| Promises | Not judged | Three broken in one pod |

`identity_and_address` held in 3,005,910 cases, `usage_exactly_once` in 1,282,810, `profile_order` in 2,007,436 and `revocation` in 1,000, with 926 ms at most. `cut_off` and the texts were not put to the test. No session was made anew, and no home fell behind (3260). The lab said that it was itself the limit: some phones sent 951 ms late.

## Where the time went

standard-peak.yaml, seed 65. Hosts: 253. Processors: 1149. Verdict: fail. Calls dropped: 5840 of 100000. Gap: 34.4 ms, and 13254.7 at its p99.9. Longest storm: 55.3 s.
Processor-seconds in 30 s: edges 3118, for a floor of 111.7; nodes 2748, for a floor of 287.5; the lab 2322.

|  | attach | staging 1 | N2 handovers 1 | idle moves 1 | paging 1 | bills |
|---|---|---|---|---|---|---|
| Begins at, s | -27.9 | -1.0 | 14.0 | 14.0 | 24.0 | 30.0 |
| Units | 998987 | 2999762 | 259589 | 739398 | 791300, 1501 undone |  |
| **Limit,** s | 0.06 | 0.06 | 0.06 | 0.06 | 0.06 | 0.06 |
| Units done: half/90%/all, s | 9.8/17.6/20.9 | 5.2/7.7/9.1 | 2.2/3.8/55.3 | 5.9/7.4/55.3 | 2.3/4.0/85.4 |  |
| **Machines done:** half/90%/last, s | 19.6/20.2/20.9 of 180 | 8.7/8.9/9.1 of 120 | 7.3/9.6/55.3 of 180 | 7.4/17.6/55.3 of 179 | 4.2/6.8/85.4 of 60 | 64.4/64.9/79.8 of 192 |
| One request: typical/slowest 1%, ms | 312/408 |  | 54/879 | 24/94 | 129/2748 |  |
| Hosts of phones, %: computing/kernel/disk/stolen/idle | 12/14/0/2/73 | 26/22/0/3/49 | 35/29/0/3/33 | 33/27/0/3/38 | 33/27/0/2/38 | 4/7/0/1/88 |
| Other hosts, likewise | 6/18/5/1/70 | 13/26/1/1/59 | 16/30/1/2/50 | 14/27/1/2/56 | 13/24/1/2/60 | 3/7/0/1/89 |
| Edges, processors: computing/kernel/disk/queued | 31.7/15.8/0.5/3.7 | 62.5/21.2/0.4/33.5 | 96.9/33.2/0.8/149.1 | 88.0/28.4/0.8/124.5 | 85.0/24.5/0.8/108.3 | 12.4/6.3/0.0/2.3 |
| Nodes, likewise | 32.8/18.7/58.9/10.9 | 58.4/26.8/21.0/21.3 | 75.9/32.5/17.7/38.0 | 66.8/28.1/14.8/29.0 | 59.5/24.3/11.8/19.8 | 13.3/7.0/1.8/2.2 |
| The lab and its gateways, likewise | 28.2/17.8/0.0/6.9 | 54.7/21.2/0.0/33.8 | 61.4/25.2/0.0/95.4 | 59.3/23.7/0.1/86.9 | 62.2/23.6/0.3/87.4 | 8.5/5.1/0.0/2.4 |
| Busiest edge, %: processor/its top thread/asleep | 77/50/31 | 111/30/0 | 117/29/2 | 108/35/4 | 105/24/0 | 101/32/25 |
| Busiest node, likewise | 83/36/10 | 83/61/22 | 107/36/23 | 94/31/28 | 82/25/36 | 49/28/53 |
| **The last,** and why | no tail: 26% queued | no tail: waiting | node44: pause | node44: pause | node44: waiting | node221: waiting |
| The last tenth, and why | of 18: 4 queued, 2 stolen, 14 waiting | of 12: 1 queued, 1 stolen, 11 waiting | of 18: 1 busy, 4 pause, 13 waiting | of 18: 4 pause, 1 stolen, 13 waiting | of 6: 1 stolen, 5 waiting | of 20: 3 queued, 3 stolen, 17 waiting |

| 104878 handovers of calls, ms | typical | slowest 1% | slowest 0.1% |
|---|---|---|---|
| **Gap:** these steps, less a frame's 20 | 34.4 | 12051.9 | 13561.9 |
| Downlink: last frame until the UE leaves | 2.2 | 372.8 | 367.6 |
| Retune | 9.9 | 9.9 | 10.2 |
| Retuned until the target commits | 6.7 | 221.3 | 112.6 |
| Downlink: commit until the first frame | 3.1 | 3678.1 | 4342.7 |
| Uplink: the frames' phase, and a longer path | 4.6 | 881.8 | 1074.6 |
| A silence at another time, or an unfinished move | 27.8 | 6907.9 | 7674.3 |
| Limit: a radio round trip | 8.0 | 8.0 | 8.0 |
| Of the uplink | 54% | 42% | 32% |
| Between two UEs | 8% | 15% | 34% |
| To a ground core | 0% | 0% | 0% |
| As a fault struck | 41% | 1% | 11% |
| Stolen from its host just then | 3% | 4% | 3% |

**It is the tail, and the tail is slower machines.** Nine tenths of the machines had finished their handovers in 9.6 s, and the last took 55. The table blames the paused node for that, since it struck one of that pod's cores. But the two other pods of those cores dropped no call.

## Why pods that keep their time drop calls

**Stolen time misses most slow machines.** Every pod has the same work. From 2 to 13 s, with only steady calls, it kept between 2.1 and 6.7 of a pod's 8 processors busy or stolen. That figure foretells the drops, and stolen time does not:

| processors in use before the storm | pods | of those, with drops | calls dropped | UEs stranded |
|---|--:|--:|--:|--:|
| Under 4 | 38 | 0 | 0 | 104 |
| 4 to 4.4 | 14 | 1 | 3 | 0 |
| 4.5 to 4.9 | 3 | 1 | 323 | 368 |
| 5 or more | 5 | 5 | 5,514 | 24,999 |

| stolen in the run | pods | of those, with drops | calls dropped |
|---|--:|--:|--:|
| Under 5% | 46 | 2 | 1,671 |
| 5 to 9% | 11 | 3 | 2,482 |
| 10 to 14% | 3 | 2 | 1,687 |

The worst pod had 1% stolen, and hashed at the usual rate in its trial. Yet its crowds took 2.6 times as long as the best pod's over the same frames, and its edges 2.8 times. Other tenants on its cores or caches would do that, and a guest cannot see them. A storm then needs 1.4 to 2 times the steady load, so a pod that begins above 4.5 processors has none left. Edges are about two fifths of that load. The rest is the lab's phones and gateways, and the network's tunnel.

The lab's verdict and a pair's judgement of health both go by stolen time, so both take such a machine for sound.

**A short stall was enough,** until [4440](bug-4440-a-stall-refused-arriving-calls.md) was fixed.

### Why a pod's edges are queued

Pods' edges wait for a processor for longer than they run, on hosts that are a third idle. **Wrong guess:** that the lab's real-time threads cause it. Only its monitor has those, since a pod has two crowds. Two pods with 4,166 calls were played in four ways, twice each, in turn on the same machines, at 8301970e:

| | stolen, % | edges running; queued, processors | gap p50, ms | calls dropped |
|---|---|---|---|---|
| As they are | 16, 3 | 3.9; 5.9, and 5.1; 5.3 | 63, 38 | 2,080, 0 |
| Crowds on three processors, and edges on five | 19, 11 | 4.9; 8.5, and 5.0; 6.0 | 57, 51 | 217, 25 |
| Crowds made ordinary, which they already were | 7, 11 | 5.3; 7.1, and 5.4; 7.6 | 63, 47 | 9, 2 |
| Edges under `SCHED_RR` | Up to 17, 2 | The second: 5.4; 0.2 | 64, 66 | 2,080, 3 |

No placement helps. Edges that run first are no longer queued, but the phones and the tunnel are, and the gap grows. So the pod is short of processors at its busiest moments, and the mean hides that.

The first of those real-time runs starved a crowd, which read N3 up to 3.3 s late and lost its edges' notes 262 times. Its record then showed 1,610 UEs under an epoch 0, and 3,772 wrong bills: 23 MB unbilled and 441 bytes billed and not delivered. The epochs are the gaps'. The bills fit [4401](bug-4401-lanes-wrote-off-proven-rounds.md) and 4402, which were found and fixed afterwards, but that run was not repeated. A crowd's socket now holds 256 MB.

## The broken promises

All are of the worst pod. Both its edges were in turns of 20 ms or more from 16 s until about 58.

| promise | cases | what the examples show |
|---|--:|---|
| `single_owner`, `stale_rejected` | 1, 18 | A UE in a call was never handed over, lost its cell as the window closed, and was taken by the other edge 4 to 6 s later. Its old edge was behind, and sent it a frame 31 to 126 ms after that commit. The old gNB took the frame, and the UE was not there to hear it. This is 2546 with no pause: an edge that is behind is enough. |
| `atomic_handover` | 6 | In the two that were read, a UE's session was at the target core by 18.9 s. The UE was off the air from 24.3 s until 41 or 43, when the core that had set took it under a new epoch. The first has no completed handover, so its overloaded edge had probably only fled to the other core. It was then stranded like the rest, and counts because its owner covered it. That is not shown (4441). |

For 25 s after the calls had ended, each of those edges still used 1.2 to 1.7 processors, and moved its 7,000 stranded UEs slowly. Even on such a machine that is several times their cost. The run has no profile (4441).

A run on one machine had shown the same three promises broken, at 03e802e8, with 85% of the edges' time taken in pauses of 100 to 600 ms. Its pauses led to [4400](bug-4400-a-shorter-stall-sent-old-packets.md).

## What stands in the way

Eight pods of 60 were too slow for their load, and nothing moves a footprint's UEs to a sounder edge of the same core. The peak needs pods with about twice the processors, or half of today's cost for edges, phones and the tunnel together. The median gap of 34 ms, on pods that are mostly sound, is also too near the bound of 50 for its p99.9.
