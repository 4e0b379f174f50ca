# Bug 931: an expired text locked SMPP clients out

**Found by** a model that tested SMPP from outside.

**How it showed.** A text expired while its `deliver_sm` was unanswered. Every receiving connection was then dropped at once.

**Cause.** The home refused to take an inbox through a number that it no longer had, and the server asked again before anything else. Any program could meet that refusal.

**Fix.** The home takes any number up to the highest that has left unacknowledged. It still refuses one that it never gave.

**Cost.** Level 5.

**Test.** `TestAnInboxIsTakenThroughALetterThatHasLeftIt`.
