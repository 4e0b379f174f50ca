# Bug 4002: setting a balance let a bundle be spent twice

**Found by** a model tester of billing. Two phones had used 95% of a 3 MB bundle when the operator set 1,000 bytes beside it. They took 92 to 409 kB too much, with no fault.

**Cause.** A new balance began a credit version, in which the phone's spend starts from zero. Its allowance was the new balance and what the home thought was left of the bundle. Up to 12 s of usage had yet to be charged to that bundle, and the phone spent those bytes again before their count came. The holds of ended sessions were dropped likewise.

| option | verdict |
|---|---|
| Hold the month and the bundles until the old counts are in | Only the phone knows how much that is, so all would be held. A balance of zero beside a large bundle would stop a call for 12 s. |
| Have the profile tell the phone what to carry into the new version | It changes phones, edges' records and the radio's messages, and leaves the holds wrong. |
| **Treat the old lasting credit as a bundle that expires** | Chosen. The spend runs on, as through any expiry, so phones and edges of 0.8.0 are right too. |

**Fix.** From level 7, a balance that is set beside a month or a bundle begins only a rating version. The replaced credit is kept as a remainder, which pays for all earlier bytes that the month and the bundles do not. The profile's `Remainder` tells the phone of it, so a lower balance causes no pause. With no month or bundle left, no earlier count can touch what the phone is now allowed, and a credit version begins as before.

A subscriber that was postpaid has counted no spend, so nothing can run on. Its late bytes still draw on the month, and could leave a debt that was not its doing. What they take now becomes grace. Those bytes are in its postpaid records, so none is free.

**Wrong guess.** The first grace counted only what a late count took from live parts. The property test showed two more ways: from a bundle that had since expired, and by displacing a later payment.

**Cost.** Setting a balance no longer frees the part of a hold, or of a slice, that a month or a bundle would pay. Snapshots of level 7 have a new kind of remainder.

**Tests.** `TestSettingABalanceLetsNoBundleBeSpentTwice`, which also shows that level 6 replays as it did. `TestNoChangeOfCreditBesideUnreportedUsageLetsAPhoneOverspend` plays every change of credit beside an honest phone that hears late and reports in any order. It failed on its first seed without the fix, found [4190](bug-4190-a-hold-trusted-credit-that-had-ended.md), and then passed 80,000.

**Runs.** Its outside case was right three times of three, with no byte over.
