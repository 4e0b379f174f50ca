# Bug 4015: retiring a dead edge did not free the credit that was held for it

**Found by** a model tester of the operator's procedures, who retired an edge as the guide says. A second of downlink stayed held for good.

**Cause.** The home looked for a core of the kind `retired`. Only planes get that. An edge keeps its kind, and its node is marked. The test passed because it retired the edge as a plane is.

**Fix.** The home asks the topology whether the edge is marked. An edge that the leader's file does not have yet is not taken for retired. Only a leader's proposal changes, so holds of 0.8.0 are freed too, at any level.

**Test.** The rig now retires an edge as `baton apply` does. `TestWhatADeadEdgeHadNotReportedIsHeldUntilItIsHeardOrRetired` then failed with 6,424 bytes held, and passes with the fix.

**Runs.** Its outside case was right in its one run.
