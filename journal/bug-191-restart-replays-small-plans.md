# Bugs 191 and 129: a small addition cost as much as the whole coverage plan

**Found by** a model testing replicas and disks, and one testing clients and connectors.

**How it showed.** After 6,000 small additions to a plan of 20,000 cells, `restart` beside a dead node stalled the shard for 23 to 30 s. With a million cells, each addition stalled every replica for 700 ms.

**Cause.** Each addition sorted the plan and built its index again. Snapshots are taken by the log's bytes, so a restart applied all 6,000 once more, and a pair commits nothing until its second node is back.

**Fix.** An addition is merged into the plan and into its own cells' lists. Past moves leave from the front. The restart now takes 0.36 s, and an addition to a million cells 2 ms.

**Other ways.** A snapshot by time spent applying would bound any replay, but needs a clock in the replica, and leaves the 700 ms.

**Cost.** A pointer for each move. The stored form is the same. A withdrawal still rebuilds the plan.

**Test.** `TestASmallAdditionDoesNotRebuildALargePlan`, and `TestAdditionsLeaveThePlanThatSortingAllWould` for the result.
