# Bug 625: `apply` took a pool that cannot be routed

**Found by** a model that gave `baton apply --check` pools at 224.0.0.1 and 169.254.0.1. It took both. A pool cannot be removed, so one slip would have given some phones useless addresses until a restore.

**Fix.** `apply` and `init` refuse new addresses in 0.0.0.0/8, and loopback, link-local and multicast ones. Loading a file does not check this, so a federation that has such a pool still starts.

The check in `init` was once taken out again, since `TestNoPoolMayHoldANodesAddress` had a loopback pool. That test starts no node inside the pool, so it now has one from 198.18.0.0/15, and demands the same three refusals.

**Tests.** A step of `TestApplyGrowsAndShrinksUnderCalls`, and a case of `TestABadLayoutLeavesNothingBehind`.
