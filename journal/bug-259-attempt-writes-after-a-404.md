# Bug 259: an attempt that had already looked wrote after the request's 404

**Found by** a model reviewing the fixes of the API.

**How it showed.** A keyed unbar stalled after finding its subscriber. That was deleted, the repeat got 404, and the subscriber was created barred. The first attempt lifted 62 bars of 200.

**Cause.** The fix of bug 155 logged the 404 at one home and marked the others. A mark stops a survey, but not a part.

**Fix.** Every home logs the 404 as a part, whose number the stalled attempt then finds used. Marks remain only for creates.

**Cost.** None: a part takes the place of a mark.

**Test.** `TestEveryHomeLogsThatASubscriberWasAbsent`.
