# Bug 1252: `apply` retired a running edge while its core was silent

**Found by** a model that tested the operator's tools from outside.

**How it showed.** The edge's plane was paused for 6 s. An `apply` that retired the edge exited 0.

**Cause.** The fix of 981 let any retirement pass an edge whose core did not answer, so that a dead plane could be abandoned with its edge.

**Fix.** It passes only if `--abandon` or `--remove` names that core, or the edge has been revoked. **Cost.** None.

**Test.** `TestNoEdgeThatMayBeRunningIsShutOut`.
