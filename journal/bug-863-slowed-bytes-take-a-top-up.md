# Bug 863: bytes that were carried slowly were charged to a later top-up

**Found by** a model that tested plans and balances from outside, on real processes. A subscriber with no balance took 1 MB at the slow rate, and topped up 2 MB. Half of that was gone at once.

**Cause.** Bytes were forgiven if the balance was empty when their count arrived.

**Fix.** The credit that ends an overdraft begins a credit version, and earlier versions' counts take nothing. [Dates alone](parts-of-credit.md) were too coarse.

**Cost.** As after `set-balance`, the phone sends again the uplink that was on the air.

**Test.** `TestCreditAgreesWithItsModelHoweverLateCountsCome`.
