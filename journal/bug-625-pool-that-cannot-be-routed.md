# Bug 625: `apply` took a pool that cannot be routed

**Found by** a model that gave `baton apply --check` pools at 224.0.0.1 and 169.254.0.1. It took both. A pool cannot be removed, so one slip would have given some phones useless addresses until a restore.

**Fix.** `apply` refuses new addresses in 0.0.0.0/8, and loopback, link-local and multicast ones. Loading a file does not check this, so a federation that has such a pool still starts. `init` does not check it either.

**Test.** A step of `TestApplyGrowsAndShrinksUnderCalls`.

`init` still accepts such a pool. A check there was taken out again, since `TestNoPoolMayHoldANodesAddress` makes a federation with a loopback pool, and needs another first.
