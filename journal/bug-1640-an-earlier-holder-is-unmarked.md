# Bug 1640: an earlier holder's mark goes with the histories

**Found by** the model that tested the operator's tools. It is open, and no fix has been tried.

**How it showed.** A attaches and is deleted, and B gets the IMSI. `who-had` marks A's session as an earlier holder's. After a restore, or `apply --remove` of that home, the mark is gone, and a history by that address gives B's number.
That was so in two runs of two, each way. A restart keeps the mark.

**Cause.** `lastCreations` takes an IMSI's creation from the histories. Backups lack those, a removal deletes them, and they last seven days. Assignments outlive all three.

**Left to try.** Put creations in the register of assignments, from level 5.

**Test.** `TestAnEarlierHolderIsMarkedWithNoHistory` is expected to fail.
