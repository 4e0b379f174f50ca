# Bug 4133: a member yielded while its loop ran

**Found by** [the seeded comparison](a-pair-against-one-member.md), in one schedule of its first 3,000: both members served for a moment.

**Cause.** A member gives up a loop that has not turned for 3 s. It counted time in which the whole process was paused, so one that woke and paired before its first turn yielded at once. And a yield for a hung loop left the gate open, so a loop that then turned could send beside its successor for up to 45 ms.

**Fix.** Only the time in which the member itself runs is counted, and a loop that is given up may neither read nor send for the rest of that pairing. It costs nothing.

**Tests.** `TestAMemberThatWakesFromALongPauseDoesNotTakeItsLoopForHung` and `TestAMemberWhoseLoopHangsShutsItsGateAndYields`.
