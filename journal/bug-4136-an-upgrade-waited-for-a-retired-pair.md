# Bug 4136: an upgrade waited for the second node of a retired edge

**Found by** a model tester of operations.

**Cause.** An edge is retired by its first node, and `MustUpgrade` looked at each node's own flag.

**Fix.** It asks whether an edge's node is a member in service.

**Test.** `TestNoUpgradeWaitsForTheSecondNodeOfARetiredEdge`.
