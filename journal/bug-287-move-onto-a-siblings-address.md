# Bug 287: `apply --check` passed a move that `apply` never made

**Found by** a model that tested the operator's tools.

**How it showed.** A shard's nodes were each to take the next one's port. The check passed, and `apply` failed each time with "two nodes have the address".

**Cause.** Only the last file was checked, and the steps took the nodes in any order.

**Fix.** A node waits until its new address has been left. Nodes that would wait for one another are refused by the check.

**Cost.** A leader may have to move first.

**Test.** `TestApplyMovesANodeOntoAnAddressThatAnotherLeaves`.
