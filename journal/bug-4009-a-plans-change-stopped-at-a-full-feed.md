# Bug 4009: a plan's change stopped at a full feed

**Found by** a model tester of revocation. A plane had one dead node and one restarting, so its log stood still while the third forwarded. A plan's change missed a third of its 25,000 sessions for 17 s.

**Cause.** A home adds bulk work to a feed only while under 8,192 entries are unacknowledged. A core acknowledges what it has logged. Its replica read the first entries early, and the home never fed the rest.

**Fix.** The home's leader counts an answer to `AskProfiles` as taken. An answer begins where the asker has got to, so lost ones make no further room.

**Rejected.** Counting only the question's position: a replica asks no more once it has read everything, so the last answer would never count.

**Cost.** A stalled core's feed grows by the whole change, and it logs that when it returns. No format changes.

**Test.** `TestWhatACoreHasReadEarlyMakesRoomForBulkWork`.

**Runs.** Its outside case was right in its one run: the last packet came 2.8 s after the change.
