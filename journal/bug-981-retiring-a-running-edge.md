# Bug 981: retiring an edge dropped its calls, unasked

**Found by** a model that tested the operator's tools from outside.

**How it showed.** `apply` announced a change of the edge's settings, and exited 0. Its call fell silent.

**Cause.** No core answers a retired edge. A move or a renewal of a running edge was [refused](bug-511-renewal-cuts-off-a-running-edge.md) for that reason, and a retirement was not in that list.

**Fix.** It is, and the plan names it. **Cost.** The operator must stop an edge before retiring it.

**Test.** `TestNoEdgeThatMayBeRunningIsShutOut`.
