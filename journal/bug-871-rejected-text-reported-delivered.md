# Bug 871: a rejected text was reported as delivered

**Found by** a model that tested applications and SMPP from outside.

**How it showed.** A client answered 0x65 or 0x66, and the sender was told `delivered`.

**Cause.** An inbox could only be taken. The server dropped the text and took it with the rest.

**Fix.** The outcome `rejected`, and `PUT /inbox/rejected`. The server has the home save a rejection before it takes a later letter.

**Cost.** A log write for each page with a rejection. Below level 5 the home cannot save one: see [bug 1120](bug-1120-rejection-before-finalise.md).

**Tests.** `TestATextThatIsRefusedForGoodIsReportedAndHoldsUpNoOther`, `TestAnInboxIsTakenThroughALetterThatHasLeftIt`.
