# Bug 260: a batch and a plan still ran again after the upgrade

**Found by** a model reviewing the fixes of the API.

**How it showed.** A repeated batch lifted 5 bars, and a repeated plan undid a later change.

**Cause.** The fix of bug 231 guessed the end of the former key from the 32 places before a part, and knew nothing of plans.

**Fix.** The API works out that key exactly, and a plan is looked for under its former form.

**Cost.** One hash for each part, where there were up to 33.

**Test.** `TestAPlanThatTheLastReleaseSetIsNotSetAgain`. The batch is tested only by running both releases.
