# Bug 862: a hold outlasted its credit, and swallowed a top-up

**Found by** a model that tested plans and balances from outside, on real processes. 20 MB were held for a dead core, and then expired. A top-up of 5 MB was wholly held.

**Cause.** The expiry lowered the allowance, and left the hold.

**Fix.** A hold keeps back only what its bytes would take from the balance now. [The design](parts-of-credit.md#holds) has the try that failed.

**Tests.** `TestCreditThatExpiresWhileItIsHeldLeavesTheHold`, `TestABundleThatAHeldSessionNeverHadFreesNothingByExpiring`.
