# Bug 1601: a bundle's expiry leaves a debt

**Found by** the model that checked a record of the core.

**How it showed.** Bundles that expired during traffic left prepaid subscribers 500 to 12,300 bytes in debt, in two runs of two.

**Cause.** The phone spends the bundle until it hears of the expiry, and those bytes were dated after it.

**Fix.** [Rating versions](rating-versions.md).

**Test.** `TestABundleThatExpiresDuringTrafficLeavesNoDebt`, and `TestBundlesThatComeAndGoUnderTrafficLeaveNoDebt`.
