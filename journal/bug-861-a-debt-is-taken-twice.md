# Bug 861: a debt was taken twice

**Found by** a model that tested plans and balances from outside, on real processes. A bundle paid off a debt of 3 MB. When it expired, an unused top-up of 5 MB fell to 2 MB.

**Cause.** The debt came off the balance and not off the bundle, which so seemed unused.

**Fix.** At level 5 there is [one owner of the parts](parts-of-credit.md), and a month or a bundle pays any debt at once.

**Tests.** `TestCreditAgreesWithItsModelHoweverLateCountsCome`, `TestADebtFromLevel4IsPaidOnce`.
