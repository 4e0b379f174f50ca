# Bug 742: a restore sent a native phone its old letters again

**Found by** a model that [read the texts' code against its model](review-of-rehoming-and-texts.md), which has neither restores nor renumbering.

**Cause.** A mailbox numbers its letters anew if its phone names a number that it cannot have sent. A restored one allowed for a million numbers for each lost second, above the last that the backup had.
But numbers jump to the time, in microseconds. If a home had given none for an hour before the backup, its next was an hour beyond that allowance.
The phone that had that letter seemed to have had another mailbox's, and was sent all the restored ones under new numbers.

**Fix.** A restored mailbox takes every number up to the time of the restore for its own. A new home whose clock was behind the old one's still repeated letters. So a backup now has the number that the old clock had reached: `TestARestoreOntoASlowerClockRepeatsNoLetter`.

**Test.** `TestARestoreRepeatsNoLetterToAPhoneThatHasHadALaterOne`.
