# Bug 1345: a UE that was rescued before and after the upgrade had its texts held

**Found by** a model that tried to break the fixes of texts from outside.

**How it showed.** Its SMS got an RP-ACK, and waited at the home.

**Cause.** From the fix of [bug 1272](bug-1272-a-restarted-phone-overtakes-its-texts.md). A rescue by 0.6.0 clears the run and keeps the number. The next run took that for a part to follow.

**Fix.** A part with no run is followed by nothing.

**Runs.** Its first case was right three times on real processes, and so was its control.

**Cost.** None.

**Test.** `TestARunFollowsNoPartThatHasNoRun`.
