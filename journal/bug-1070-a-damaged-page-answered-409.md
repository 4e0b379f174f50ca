# Bug 1070: a damaged page of a ledger was answered with 409

**Found by** a model that tested the core from outside, once.

**How it showed.** A read of the ledger got 409, which tells a consumer that the ledger has been restored.

**Cause.** The leader halts at a page that it cannot read, and first refused the request. A refusal is final, though its successor has the page.

**Fix.** A replica that is halting answers no call. The caller repeats the request, as after any leader's death, and gets the page or 503.

**Cost.** The reason is only in the halted node's log.

**Test.** `TestALeaderThatCannotReadItsLedgerHaltsWithoutRefusing`.
