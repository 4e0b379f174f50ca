# Short queues at a full edge

**Problem.** An edge that was offered four times its calls dropped its own too (792), and one that lost much of its time dropped nearly all (1511).

**How it was traced.** Each loop printed its time, its waits and its counters four times a second, with [the patch](paths/trace-of-an-edge.patch). On a Xeon of 12 processors, `standard-storm` dropped no call with 35% of its edges' time taken, so the runs below take 55%.

| what the trace showed | change |
|---|---|
| The queue stood at 160 to 240 ms, since that was the older calls' patience. It made each socket's visit 30 ms, and a turn 100. A handover crosses that queue several times. Behind it, newer calls had no frame at all (3380). | For each 100 ms that the queue stands, the patience is halved, down to 10 ms. So is a piece of signalling. Every call keeps a frame in 100 ms. |
| Thinned calls cost 50 to 60% of whole ones, and refused uplink a fifth of a starved edge. To drop a packet took three cache misses. | A lane notes at its *door* which packets it would drop, and the front drops those before it copies them. |
| One turn had 183 pieces of signalling, and lasted 300 ms. A pause did not count against signalling's share, so it was always owed (3383). | A turn signals for 25 ms at most. |
| A call between two UEs was thinned twice, and had most of the first drops. | Its downlink is not thinned again. |
| A budget fell from 374 to 46 calls while the loop was idle for a fifth of the time (3381). | Loss counts only as far as it would last without signalling and stalls. A cut is given 500 ms to show. |
| A starved target took 970 calls before its shortage was proved, and then had 1,123 more prepared (3382). | After 300 ms of shortage beside older calls there is a *ceiling*, a fifth above what it had. Prepared calls count against it. |
| Each refused call still brought that target 12 forwarded frames on two legs, and up to nine copies of its last state: 3.7 MB in 300 ms. | The target refuses the call in the preparation. The source stops its downlink, and moves it as a UE with no call. A busy target is sent no repeats. |
| The budget then rose into loss, and pages waited for 10 s. | It does not rise just after a loss, or while UEs wait to wake. |

**Wrong guesses.** We expected the mirror or false takeovers. At full size the gate took under a tenth of a loop, and the traces that were read show no takeover.

| option | why not |
|---|---|
| Drop refused uplink in the kernel | It steers a run of datagrams by its first, and a run mixes tunnels. |
| A ceiling as soon as a queue stands | Every real edge has a few old calls, and would refuse a storm that it could carry thinly. |
| A window of handovers under way | By arithmetic, one that spares the starved edge its bursts moves 280 UEs a second, and it needs 400. |
| Thin by the clock, with no state | A UE that sends a frame in 160 ms could miss every window. |

## What each gained

`starved-edge.yaml`, seed 1, one run each, on six processors of the Xeon. Each row adds to the one before.

| build | settled calls dropped, of 200 | emergency calls clear, of 10 | stranded |
|---|---|---|---|
| Before | 200 | 7 | 0 |
| The patience, the door, the ceiling, and a refusal in the preparation | 46 | 10 | 1 |
| No voice or haste in a refused call's move, and smaller pieces | 48 | 9 | 164 |
| The bound on a turn, an earlier ceiling, and newer calls' frames yield under it | 0 | 10 | 146 |

| `standard-storm`, seed 1, 55% taken; one run each | calls dropped, of 2,625 | frames lost | stranded | longest storm |
|---|---|---|---|---|
| All but the bound on a turn and the calls between UEs | 2,256 | 3,066,000 | 9,885 | 18.9 s |
| With those, and the earlier ceiling | 93 | 386,000 | 577 | 9.1 s |

`BenchmarkShedding`, with cold caches, in µs for a second of a call: whole 145 to 158; thinned 68 to 91 without its door, and 79 to 86 with it; refused 8. **So the door's gain for thinned calls is not shown.** Most of their cost is the frames that are still carried, and the reports of usage.

Then both builds ran in turn on 32 processors of an EPYC, whose host withheld 125 to 662 processor-seconds in each run. Seeds 6401 to 6403:

| | before (af4b8632) | after |
|---|---|---|
| `starved-edge`: settled calls dropped | 200; 200; 200 | 0; 0; 0 |
| Emergency calls clear | 0; 0; 0 | 9; 10; 9 |
| Stranded | 2,862; 2,054; 1,736 | 0; 0; 0 |
| Promises broken | `atomic_handover` in all three | None |
| `standard-storm` with 50% taken besides: calls dropped | 2,625; 2,619; 2,625 | 2,543; 2,424; 2,349 |
| Stranded | 7,288; 11,464; 10,704 | 11,549; 12,019; 9,227 |

Those edges needed half as much processor time again as the Xeon's, and could not move their UEs within the window. **At that load the storm still collapses.**

**The three controllers that end the newest calls were not merged.** The ceiling is part of the edge's.

**Cost.** Under a queue that stands, an old call loses frames that it would have had late. Settled calls of the starved edge are kept, but none is clear. A UE that is in no call gets only a packet in 100 ms each way.

## An emergency call's first frame (3384)

The emergency calls that were not clear lost no frame. In the one that was read, the first uplink came after 305 ms. It had waited in N3's queue, and then for the name of its gateway, whose answer waited in the core's.
At a full shard the question waits too. Both now take the priority queue. That is one datagram each way for a call, so a disaster does not put its voice ahead of votes. 0.7.0 ignores the bit.

## The proof, on new seeds

Each run had six processors of the Xeon. The edge's scenario was given the shard's fault: its core's leader dies at 7 s, for 8 s. No run lost a session, stranded a UE, broke a promise or billed wrongly, and no bar took over 1.5 s.

| scenario | seeds | settled calls dropped | emergency calls clear, of 10 |
|---|---|---|---|
| `starved-edge` with no death, before 3384 | 6411, 6412 | 0; 0 | **9**; 10 |
| `starved-edge` | 6421 to 6425 | 0; 0; 0; 0; **44** | 10; 10; 10; 10; **9** |
| `starved-edge`, with the fix of 3385 | 6451 to 6455 | 0 in all | 10; 10; 10; 10; **9** |
| `starved-shard` | 6431 to 6435 | 0; 0; 0; **94**; 0 | 10 in all |
| `starved-shard` on the EPYC, before 3384, with af4b8632 | 6401 to 6403 | **400**; 0; **63** | **0**; 10; **7** |
| The same, with only the edge changed | 6401 to 6403 | 0; 0; 0 | 10; 10; **9** |

The two failures with af4b8632 are of runs whose lab was 193 and 45 ms late.

**Seed 6425 (3385).** The leader died while calls had one leg, and were thinned. About 50 calls sent their frame just before the edge's verdict, 124 ms after the death, and their next 110 ms later, in a turn of 90. That fits the 47 silences of up to 340 ms.
Once there is a budget, senior calls now have a frame in 40 ms. The emergency call's first frame took 331 ms, just as the sources' cover ended, and was not traced further.

**Seed 6455 (3386).** An emergency call's uplink was silent for 332 ms as the dead leader came back. That replica dropped 139 packets for want of a lease just then, and one call left it at the end of the silence. Why that call had turned to it is not traced.
Then 448 calls with one leg went back to it within 100 ms, since those wait for no turn. The edge's next turns took 100 ms, and newer calls dropped. **Neither is fixed.**

**Seed 6434 (95).** The leader died 170 ms after the budget was proved, with every replica's queue at its limit of 150 ms. Phones took 235 ms to find it dead, and the survivors' queues did the rest. **That is not fixed.** A node's queue stands as the edge's did, and the same halving is the next thing to try.

**A swap, as at the peak.** Two planes exchanged 8,333 UEs each, with 70% of their edges' time taken (seed 6441). No call of 1,666 dropped, the gap's p99.9 was 275 ms, and 85 UEs waited over a second for a page at the end. The old build was not run there.
