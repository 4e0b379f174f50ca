# Bug 122: a phone could get a node's address

**Found by** a model testing release 0.4 from outside; which part it had was not recorded.

**How it showed.** `init` took a pool that held the nodes' own addresses, and pools cannot change later.

**Cause.** Nothing compared the two.

**Fix.** Such a pool is refused. The lab's own pools were of this kind, which cost a large run: see [peak-again.md](peak-again.md). No failed try was recorded.

**Test.** `TestNoPoolMayHoldANodesAddress`.
