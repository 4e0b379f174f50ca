# Bug 780: a deletion at its new home voided a rehomed sender's texts

**Found by** [reading](review-of-the-last-changes.md) the fix of [bug 773](bug-773-deleted-senders-texts.md), and then shown at the home.

**Cause.** A home voids the parts of every session up to a deleted subscriber's last. But the ids of two homes' sessions are ordered by their prefixes, and not by time.
A subscriber moves to a realm with a lower prefix, attaches there, and sends no text. That realm is then rehomed to the first. Every text that it sent until its next session was confirmed, and dropped with no report.

**Fix.** A subscriber that arrives replaces the note of the deletion even if it brings no mailbox, as it already did if it brought one.

**What was left.** A part of the deleted subscriber's could still go out under the living one, if it lay in a cut-off core throughout the rehoming. [Generations](bug-919-names-given-out-again.md) ended that.

**Test.** `TestADeletionAtItsNewHomeVoidsNoTextOfARehomedSender`.
