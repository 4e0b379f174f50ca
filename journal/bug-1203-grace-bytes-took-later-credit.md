# Bug 1203: bytes that passed the balance at a cut-off core took later credit

**Found by** a model that tested the core from outside. 0.6.0 has it too.

**How it showed.** On a plan that slows, a phone with 100 kB took 500 kB at a cut-off core. It was topped up by 1 MB, and the cut ended. Its balance was 599 kB.

**Cause.** The fix of bug 863 needs the home to know of the overdraft when the credit comes. Here it did not. Lasting credit had no date, so the top-up paid. A bundle or a month paid as it pays any debt.
The test's model had the same rule, and so agreed.

| option | verdict |
|---|---|
| A credit version at every top-up | Each would cost a moment of uplink, and the old version's counts would have to lower the new one's allowance. |
| Let off whatever passes the credit of its date | A core whose dates are early would carry any amount free. |
| **That, up to the 512 KiB that the plan lets pass** | Chosen |

**Fix.** On such a plan a top-up keeps its date, beside the remainders of months and bundles. A count takes the latest top-ups that it could have used, which leaves the most for earlier counts. What the credit of its date cannot pay is let off, up to 512 KiB since credit last came.

**Cost.** 4 bytes in a row, and 32 for each recent top-up on such a plan. A top-up gives up its place among the 32 remainders first, and then counts as old credit.

**Tests.** `TestBytesThatPassTheBalanceAtACutOffCoreTakeNoLaterCredit`. The model of `TestCreditAgreesWithItsModelHoweverLateCountsCome` now has the manual's rule, and failed without the fix; 5,000 of its runs pass.

The finder's script was right three times, and so was its control.
