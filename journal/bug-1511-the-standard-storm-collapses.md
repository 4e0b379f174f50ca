# Bug 1511: the scenario `standard-storm` sometimes drops a third to half of its calls

**Found by** the model that timed the last fixes. It is partly fixed.

| build | processors | calls dropped, of 2,625 | gap p99.9, in ms |
|---|---|---|---|
| 2e3075e0 | 32, quiet | 0, 0, 0 | 68, 52, 61 |
| 70cd934d, in turn with it | The same, with more waiting for their host | 1,271, 0, 0 | 2,474, 218, 217 |
| 2e3075e0 | 13, beside two other scenarios | 1,133, 1,636, 1 | 3,023, 5,063, 135 |
| 16b1008c, in turn with it | The same | 1,176, 1, 1,233 | 4,858, 206, 2,703 |
| fc6aa5a4, without the fix of 1460 | 21, beside builds and tests | 1,149, 0, 740, 0, 0 | 3,695, 97, 1,575, 168, 74 |
| d8c2c627, seeds 411 to 416 | 16, beside another run | 1,100, 974, 0, 10, 639, 0 | |
| That without ec7ce977 and 5fb1e940 | The same, on a busier host | 1,460 to 2,203 | |
| 0.6.0, seeds 421 to 424 | 32, quiet | 0, 0, 0, 0 | 62, at most 60, 84, 64 |
| d8c2c627, in turn with it | The same | 1,017, 0, 0, 0 | 7,012, 80, and twice at most 60 |
| 0.6.0; 2e3075e0; d8c2c627, seed 411 | 16 of a faster machine | 0; 0; 0 | 52; 54; 60 |
| 0.6.0; d8c2c627, seed 412 | 7 of those each | 137; 90 | 442; 422 |

[The fix of 1460](bug-1335-ample-credit-is-spent-twice.md) explains gaps of 150 ms and more on a quiet machine, and was undone. The collapse stayed.
It is older than the last changes, since 2e3075e0 has it on crowded processors. They probably made it commoner: 2 quiet runs of 7, against none of 7. Which change did that is unknown.

One collapsed run of 2e3075e0 also had 35 complaints from gNBs, such as a packet on a QoS flow that they did not expect.

**The trace.** A model printed each measure of the budget. No traced run collapsed by itself, so it stopped the target's edge for 40 ms in every 60, from 2.3 s into the first storm.
That gave the same picture as the quiet machine's bad run: a gap of 7 s, and about half a million lost frames. What slows the edge in a run with no such fault is still unknown.

**Cause.** After 800 ms of dropping packets the edge halved its calls, and refused all that came later. Under a second later packets took 30% of its time, but a budget rises by only 3% a measure.
That haste is meant to save older calls, and this edge had none.

**Fix.** If no call is older than the surge, or over 90% are, a first budget needs 3 s of shortage.

| one run each, on 8 processors | slowed for | calls dropped | frames lost | gap p99.9, in ms |
|---|---|---|---|---|
| 0.6.0, seed 413 | 1.2 s | 0 | 3,672 | 192 |
| d8c2c627 | 1.2 s | 0 | 17,068 | 204 |
| 0.6.0, seed 414 | 2 s | 797 | 220,549 | 2,978 |
| d8c2c627, beside a compiler | 2 s | 1,473 | 615,233 | 7,045 |
| A failed try: 3 s only while under a fifth of the packets are dropped | 2 s | 1,567 | 710,808 | 7,152 |
| The fix | 2 s | 7 | 134,640 | 282 |

**Cost.** If such an edge is really overloaded, all its calls lose frames for 2.2 s longer. In the last row 320 calls were clear, against 0.6.0's 1,805 and d8c2c627's none.

**Test.** `TestBudget`, "two seconds behind end no call", printed "it has shed 225, and refused 6 new calls". Two of its other cases now stay behind for 3.2 s, and not 1 s.

**Not fixed: stranded UEs.** Seeds 411 to 416 stranded 2,055 to 7,086, and 2,168 to 12,568 on the busier host. No traced or quiet run stranded any.
The lab pages every UE 5 s before the end, and pages get the time that calls leave. On 7 processors 8,139 pages and answers waited, and the longest outage was 6.8 s, against 0.6.0's 2.1. That is the likely cause. 0.6.0's scenario is not `paced`, so the two differ in load too.

**With the fix, and no added fault,** seeds 421 to 423 ran on 32 quiet processors, in turn with d8c2c627. Neither build dropped a call or stranded a UE.
The gaps were 112, 70 and 132 ms, against 82, 50 and 90, and one storm took 10.4 s. So all three missed the bound of 60 ms, and each was worse than its pair. That is not explained, though their host made them wait more in two pairs.

**A second reader** accepted the 3.2 s only as a change of design: the old tests matched the manual. A new case keeps the old bound for calls of mixed ages.
The starved edge's test passed three runs of three with either build. Its slowest bar took 2.9 s, against 0.8. One old or emergency call brings back the 800 ms, and nobody has overloaded an empty edge for long.

**Later.** [What kept the edge behind](bug-1809-stranded-ues.md) was found and mended.
