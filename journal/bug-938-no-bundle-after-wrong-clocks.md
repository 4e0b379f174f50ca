# Bug 938: after clocks were set right, every bundle was refused as expired

**Found by** a model that tested plans and balances from outside, on real processes. A home started once with its clocks 120 days ahead.

**Cause.** A sale was judged by the logged time, which stands ahead for an hour. Expiry goes by the agreed time.

**Fix.** At level 5 both go by the agreed time.

**Test.** `TestABundleIsSoldWhileTheLoggedTimeStandsAhead`.
