# Bug 4250: confirmed changes were missing from the audit log

**Found by** a model tester of the operator's tools, who filled a ground node's disk under eight clients' top-ups.

**How it showed.** 13 of 385 and 17 of 335 top-ups that had got 200 were in no audit file, even once there was room. The guide rebuilds payments from that log after a restore, so they would have been lost.

**Cause.** A request's second line, which alone has its key and amount, was written after the answer, with no sync and no look at the result. Only the first line that failed was kept for later.

**Fix.** A change's answer waits until that line is on disk. If it cannot be written, the client gets 503 and repeats the change at another node, which logs it. Every outcome that failed is kept, and written once the disk is mended.

**Cost.** A second sync for each change, shared among those that wait together. A node whose disk has just filled answers 503 to changes that it has made.

**Test.** `TestNoChangeIsConfirmedBeforeTheAuditLogHasItsOutcome`.
