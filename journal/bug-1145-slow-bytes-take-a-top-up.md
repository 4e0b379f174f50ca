# Bug 1145: slow bytes took a top-up while credit was held

**Found by** a model that looked for counter-examples to level 5. [Its review](review-of-level-5.md#counter-examples) has the steps. It follows from the fix of bug 1001, before which such a subscriber had no service.

**How it showed.** 10 MB were held for a silent core. The next session was slowed, and took 3 MB. A top-up of 2 MB left it slowed, and was gone once the silent core had reported.

**Cause.** Slow bytes come off a balance while there is one, so the hold came to exceed the balance. An overdraft ended only where a balance rose from zero. So the excess of the hold fell on the top-up, as did any slow bytes whose count was late.

| option | verdict |
|---|---|
| Never charge slow bytes | Those whose count comes after the top-up look like fast ones. That is bug 863 again. |
| Begin a credit version, as at a balance of zero | A version ends every hold, so all 10 MB could be spent twice. |
| That, and take held credit as spent | The silent core may have carried nothing. |
| Lower the hold at each slow count | Each change of a hold is a new profile, at which the replicas save a reading, which is another count. |
| **Begin a version, and carry the holds into it, each with a ceiling** | Chosen |

**Fix.** Before a top-up, a bundle or a month is added to a balance that has run out but for its holds, each hold is charged on trial. What the old balance could pay becomes its ceiling. Its session's counts are charged up to there, and no other count of the old version is.
A row remembers that it has run out, so this also holds if the credit comes with a plan that does not slow.

**Cost.** As at a balance of zero, the phone sends again the uplink that was on the air. Slow bytes whose count comes after the top-up are free, even if the held credit turns out to be unspent. A hold has 12 more bytes.

**Tests.** `TestSlowBytesTakeNoTopUpWhileCreditIsHeld` has nine cases, and `TestAHoldOutlastsTwoOverdrafts` one. All ten failed before. `TestANewBalanceEndsAHoldThatHasOutlastedAnOverdraft` guards the fix itself.
