# Bug 971: `billing consumers` left out a home that the job had never reached

**Found by** a model that tested the clients from outside. It said 0, and the next round delivered records.

**Cause.** A ledger was counted only for the consumers that it listed.

**Fix.** It counts, for any other, all that it keeps. That is what the job will take there.

**Test.** `TestRecordsWaitForAConsumerAtAHomeThatItHasYetToReach`.
