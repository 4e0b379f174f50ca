# Bug 1147: a rehoming forgot a delivery's lease

**Found by** a model that looked for counter-examples to level 5. [Its review](review-of-level-5.md#counter-examples) has the steps.

**How it showed.** In one process, a home that had just taken a mailbox over reported its letter as expired at once. An edge may send a letter for 3 s after the giver's last delivery.

**Cause.** A leader waited only from its own election or its own last delivery.

**Fix.** A taker counts the mailbox's arrival as a delivery. `deliveries.pml` has that as the rule `TAKER`.

**Cost.** Such a letter expires up to 5 s later.

**Test.** `TestAMailboxsNextHomeLetsNoLetterExpireWhileAnEdgeMaySendIt`.
