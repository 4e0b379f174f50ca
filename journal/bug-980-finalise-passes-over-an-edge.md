# Bug 980: `finalise` passed over an edge that it did not hear

**Found by** a model that tested the operator's tools from outside.

**How it showed.** An edge of level 4 was cut off for a moment, and `finalise` raised the level to 5.

**Cause.** Edges came with level 4, so the list of what must be upgraded left them out.

**Fix.** It lists them. **Cost.** A stopped edge needs `--stopped`.

**Test.** `TestFinaliseRefusesWhileAnEdgeIsNotHeard`.
