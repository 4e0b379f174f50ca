# Bug 4190: a hold freed credit that its session had spent

**Found by** the property test of [4002](bug-4002-a-new-balance-let-a-bundle-be-spent-twice.md), in four forms. Each needs a session that ends with unreported usage, near the end of a month or a bundle. The next session could then spend the same bytes again.

| form | cause | fix |
|---|---|---|
| The phone never heard of a month, which then ended | The hold took that month to pay for its bytes. They had been carried under lasting credit. | A part that began during the session covers only what nothing else could have allowed. |
| A bundle expired just before the session ended | A stated spend was cut down to the allowance, which had lost the bundle. | It is cut down to the allowance and all that is kept for late counts. |
| Likewise, with everything held | The hold was of what was left after the expiry. The bundle's late bill used it up. | What ended credit pays raises the hold by as much. |
| Two holds, and an expiry between their sessions' ends | The second was of what the first left. Its session had been allowed more before. | It may overlap the first, by what has ended. |

A hold's cover was also worked out only when the credit changed. It now follows the hold's own size too.

**Failed try.** The third form first went by how much the next session's allowance had risen. That misses a hold which is not all of the credit, and whose limit is still too low at a later expiry.

**Cost.** A hold has two more fields at level 7. In the last form, a top-up can be held by up to the overlap until the silent core is heard.

**Left.** The holds of a rescue keep the old rules. Their bytes are billed to the live session, and the test does not play them.

**Tests.** `TestAMonthThatAPhoneNeverHeardOfCoversNoneOfItsHold`, `TestWhatAnEndedBundlePaysFreesNoneOfAHold` and `TestNoChangeOfCreditBesideUnreportedUsageLetsAPhoneOverspend`.
