# Bug 1001: held credit stopped a subscriber whose plan should slow it

**Found by** the model that fixed bug 900, in asking whether a grace always ends in slowing. Shown in a Go test.

**Cause.** It was slowed only at a balance of zero. With its credit held for a silent core it got the grace, and then nothing.

**Fix.** At level 5 it is slowed once its session has used what it is allowed. Those bytes come off the balance while there is one.

**Test.** `TestAPlanThatSlowsDoesNotStopASubscriberWhoseCreditIsHeld`.
