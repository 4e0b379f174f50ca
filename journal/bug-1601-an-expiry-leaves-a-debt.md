# Bug 1601: a bundle's expiry leaves a debt

**Found by** the model that checked a record of the core. It is open, and no fix has been tried.

**How it showed.** Bundles that expired during traffic left prepaid subscribers 500 to 12,300 bytes in debt, in two runs of two.

**Cause.** Not traced. The core probably serves on until it hears of the expiry from the home.

**Test.** `TestABundleThatExpiresDuringTrafficLeavesNoDebt` is expected to fail.
