# Bug 989: `--abandon` waited for another plane's drain

**Found by** a model that tested the operator's tools from outside.

**How it showed.** One plane was retiring, with a phone that heard no other. A second was lost and abandoned, and stayed in the file.

**Cause.** All retiring planes were removed in one step, after every drain.

**Fix.** What is abandoned is removed first, in a step of its own. The second order of steps, and the drains' exceptions for abandoned shards, are deleted. **Cost.** At most one more revision.

**Test.** `TestAnAbandonedPlaneWaitsForNoOtherToDrain`.
