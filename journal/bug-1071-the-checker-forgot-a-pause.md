# Bug 1071: the simulation's checker forgot a pause

**Found by** one deal of `TestLoadedSeeds`: see the end of [bug 613](bug-613-two-registrations.md).

**Cause.** What a shard forwards with no quorum may go unbilled, if its replica and the phone then die. The checker kept only a shard's latest pause. One instant of quorum, too short to save anything, hid the pause before it.

**Fix.** It keeps each pause until a whole second of quorum has followed. The promised 3 s bound their sum, where they had bounded each. The product is unchanged.

**Test.** `TestTheCheckerRemembersAPauseUntilItsShardHasHadTimeToSave`. The deal that first showed it was not played again.

`TestLoadedSeeds` can still draw [bug 591](bug-591-overloaded-gateway-cut-off.md). That is the product's, has scripts of its own, and is not excused.
