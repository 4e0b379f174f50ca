# Bug 965: a long text to 1,100 subscribers reached none

**Found by** a model that tested the clients and connectors from outside.

**How it showed.** An application sent all the first segments, and then all the second. Every text was reported as incomplete.

**Cause.** The 1,025th unfinished text evicted the first. That one's second segment then evicted the next.

**Fix.** An application's unfinished texts are indexed, and bounded only by the home's room, which refuses a request before it is saved. A backup pages through them. A subscriber may have 256, where it had 16.

Refusing the 1,025th with 507 would have lost nothing, but a sender that works in that order could never go on.

**Cost.** Level 5.

**Test.** `TestAnApplicationMayBeginManyLongTextsAtOnce`.
