# Idle moves began only to fail while their target was far behind (4360)

**Found by** a model developer of procedures, in the counters of `standard-storm` with 60% of the edges' time stolen. One source counted 10,353 failed idle moves for 12,382 that ended.

**Cause.** A source asks for no idle move once its messages have waited 500 ms at the target. But its line also let a move begin whenever the target had not said that it was busy within 40 ms, and a target that stalls says nothing. The move then failed at once. Its UE lost its place, waited 0.5 to 1 s, and was from then on paged under a satellite that had set.

**Fix.** The line waits while a target that is in reach takes no requests.

| 2,500 idle UEs in the edge's rig; the target's turns are | failed before | after |
|---|---|---|
| 300 ms apart | 26 | 1 |
| 600 ms apart | 1,744 | 0 |

How many of the storm's failures this explains was not measured. It costs nothing.

**Test.** The last story of `TestStorms`.
