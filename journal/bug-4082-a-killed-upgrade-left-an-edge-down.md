# Bugs 4082 and 4083: an upgrade left an edge down, or its UEs stranded

**Found by** a model tester of upgrades.

**How they showed.** An upgrade that lost its terminal between an edge's end and its start left the edge down, and its second run exited 0 (4082). An edge of 0.7.0 beside one of 0.8.0 stranded its UEs (4083).

**Cause.** The second run started stopped nodes, but passed over edges. For 4083, the two releases' edges could not read each other, and no test ran them side by side.

**Fix.** An upgrade starts the stopped edges that `baton up` has run, before its work and after it. The code that replaced an edge of 0.7.0 is deleted. A test takes an edge and a pair of the last release forward, back and forward under calls.

**Cost.** An upgrade also starts an edge that its operator had stopped on purpose, as it does a node.

**Tests.** `TestAnUpgradeStartsTheEdgeThatAnEarlierRunHasStopped`, `TestAnEdgeOfTheLastReleaseGoesForwardAndBackUnderCalls`.
