# Bug 4169: a surrender withdrew a spare that an edge had woken

**Found by** a model that read the fix of 2683. It was never seen with real processes, and a cut of up to 9 s in the edge's rig did not bring it about.

**Cause.** A UE arrives, and has its next conditional command before the home has heard of the arrival. The home keeps the woken spare as the grant. If the old owner then surrendered, the home withdrew that grant, and the UE was unserved until it left.

**Fix.** A parked session has room for one spare. From level 7 it keeps the woken one, and the next target asks again.

**Cost.** In that case the next handover waits for the home.

**Test.** `TestASurrenderLeavesTheSpareThatAnEdgeHasWoken`, at the home.

## Bug 4171: the same reading's second case (open)

Two edges are in front of one shard, and that shard logs the next spare before it logs the waking of the last. It has room for one spare beside its owner, so the woken one is displaced. That needs its log to stand still for a handover's whole preparation.

| option | what stands against it |
|---|---|
| The home puts the next handover off until it has heard of the waking | A call is then not handed over while its core cannot reach the home. 2507 was fixed to allow that. |
| The shard takes the displaced spare for woken, and drops its owner | If the edge dies first, the home has an owner that holds nothing and never reports. |
| Room for two spares | It is sound. It changes the shard's snapshot and its packet path. |

None was built. `TestASpareThatAnEdgeHasWokenOutlastsTheNext` shows it in the shard's log.
