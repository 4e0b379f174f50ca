# Bug 261: a plan was set again after a restore

**Found by** a model reviewing the fixes of the API.

**How it showed.** A keyed `PATCH` from before the backup allowed data again.

**Cause.** The fix of bug 242 is in the survey, which only changes of subscribers made.

**Fix.** A change of a plan that states its age makes one too.

**Cost.** One more round trip.

**Test.** `TestARequestFromBeforeTheRestoreIsInDoubt`.
