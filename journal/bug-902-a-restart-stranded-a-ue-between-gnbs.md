# Bug 902: a restart stranded a UE between an edge's own gNBs

**Found by** a model that tested the edges from outside.

**How it showed.** The edge restarted while Handover Notify was on its way. The UE stayed connected at the target, and got no downlink.

**Cause.** Its record names one connection, the source's. Nobody released the target's.

**Fix and cost.** The roster of [bug 897](bug-897-an-edge-vouched-for-lost-connections.md). The test restarts the edge at each of a handover's first 40 ms, with another UE at each gNB.

**Test.** `TestAnEdgeAndItsUEsComeToAgree`.
