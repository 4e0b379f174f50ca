# Bug 4169: a surrender withdrew a spare that an edge had woken

**Found by** a model that read the fix of 2683. It was never seen with real processes, and a cut of up to 9 s in the edge's rig did not bring it about.

**Cause.** A UE arrives, and has its next conditional command before the home has heard of the arrival. The home keeps the woken spare as the grant. If the old owner then surrendered, the home withdrew that grant, and the UE was unserved until it left.

**Fix.** A parked session has room for one spare. From level 7 it keeps the woken one, and the next target asks again.

**Cost.** In that case the next handover waits for the home.

**Test.** `TestASurrenderLeavesTheSpareThatAnEdgeHasWoken`, at the home.
