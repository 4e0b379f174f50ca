# Bug 869: a change of plan or balance made no notice of a low balance

**Found by** a model that tested plans and balances from outside, on real processes. Three balances fell from 10.5 MB to 500 kB, past a threshold of 1 MB, and no webhook came.

**Cause.** Two of the four ways to lower a balance looked at the threshold.

**Fix.** There is [one owner of the parts](parts-of-credit.md), whose commit looks at every threshold. A renewal is one commit, so the instant between two months makes no notice.

**Test.** `TestCreditAgreesWithItsModelHoweverLateCountsCome`.
