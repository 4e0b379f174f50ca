# Bug 1344: a `submit_sm` in doubt still stopped an SMPP inbox

**Found by** a model that tried to break the fixes of texts from outside.

**How it showed.** As in [bug 1223](bug-1223-one-submit-stops-an-inbox.md), but a node was paused at the first attempt. The text got no answer, and a report held up the inbox.

**Cause.** One unanswered attempt left the request in doubt for good, so it was repeated for five minutes.

**Fix.** A node that cannot check a sender first asks the home whether the request has been saved. No attempt begins later than 5 s after it came, or a minute if it is large. The client believes a refusal that it has asked for after that.

**Runs.** Its first case was right three times on real processes, and so was its control.

**Cost.** Such a text, and a page with a newer report, wait that much longer. Level 5.

**Test.** `TestAnEarlierAttemptIsInDoubtOnlyUntilItCanNoLongerBegin`.
