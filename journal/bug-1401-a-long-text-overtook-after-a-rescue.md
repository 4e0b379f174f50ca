# Bug 1401: a UE's long text overtook one that a cut-off core held

**Found by** a model that tested the core from outside.

**How it showed.** A UE saved a text of two SMS at a cut-off plane, was rescued or registered afresh, and sent another. The second was delivered first, for 6 UEs of 6.

**Cause.** The fix of [bug 999](bug-999-a-ues-texts-pass-earlier-ones.md) goes by gaps in TP-MRs, and an edge stated only that of a text's last SMS. The home guessed the others from whichever SMS had come before, of any run, and so closed the gap early.

**Fix.** An edge states every TP-MR, and the guess is gone. The home leaves those that asked for no report out of a report, as the edge did.

**Runs.** Its case was right three times on real processes, and in the control.

**Cost.** One byte for each such SMS. Level 5.

**Test.** The long texts of `TestAUEsTextsPassNoneThatACutOffCoreHolds`. Without the fix all three printed "not within 30s: the letters arrive".
