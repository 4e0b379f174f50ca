# Bug 864: a late count missed its allowance, or was paid for again

**Found by** a model that tested plans and balances from outside, on real processes. `set-balance` during a download left 4.5 MB billed and 1 MB drawn. By reading, it also saw that bytes which were reported after their bundle or month had ended were paid for again. The case of bug 861 gets its debt that way.

**Cause.** A count of an earlier credit version drew on nothing, though the month and the bundles outlast a version. And no count's date was looked at.

**Fix.** Every count draws on [the parts that were in force at its date](parts-of-credit.md), which has the options and the cost. Only the lasting credit goes by the version.

**Tests.** `TestCreditAgreesWithItsModelHoweverLateCountsCome`, `TestNoReadingSpansTwoProfiles`.
