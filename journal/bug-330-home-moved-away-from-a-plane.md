# Bug 330: `apply` moved a whole ground shard away from a plane that it could not tell

**Found by** a model testing the operator's tools on several machines.

**How it showed.** The operator's machine could not reach one plane's API. `apply` moved a home's three nodes in turn, and with the third the plane's call stopped for good (2 of 2).

**Cause.** Each step waited for the moved shard's leader and for the gateways to have the step before, and for no other shard.

**Fix.** The plane now gets each revision from the ground ([bug 318](bug-318-node-that-missed-a-revision.md)). And a node that is up does not move until the leader of every shard that answers has the last step.

**Cost.** About a second for each step, if some plane's API is out of reach. A shard that is silent holds nothing up, or one dead plane would forbid every move. If all of a home moves meanwhile, that plane needs the copy, and `apply` names it and exits 1.

**Test.** `TestNoNodeMovesWhileAShardThatServesLacksTheLastStep`.
