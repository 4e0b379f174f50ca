# Bug 72: a living gateway node's uplink went unbilled

**Found by** a model testing release 0.4 from outside; which part it had was not recorded.

**How it showed.** After 8 restarts of one gateway node, a phone returned to another. Its uplink went unbilled for as long as it stayed.

**Cause.** To avoid [bug 71](bug-071-billed-twice.md), the home refused any count that it might have forgotten, even one that was still growing.

**Fix.** The home remembers every life of a gateway node, and closes one only after 256 later lives of that same node. See [tables-that-refuse.md](tables-that-refuse.md) for the options. Its cost was not recorded.

**Test.** `TestAGatewaysCountIsBilledOnceHoweverManyLivesFollow`, and `scenarios/forgotten-gateway-count.yaml`.
