# Bug 1346: a rescued UE that registered afresh overtook its text

**Found by** a model that tried to break the fixes of texts from outside.

**How it showed.** A cut-off plane saved an SMS. The UE was rescued, and was switched off and on within that plane's lease. Its next SMS came first.

**Cause.** The fix of [bug 999](bug-999-a-ues-texts-pass-earlier-ones.md) remembered, past a session's end, only owners whose leases had run out.

**Fix.** An owner that a UE renounces is noted at once.

**Runs.** Its first case was right three times on real processes, and so was its control.

**Cost.** One entry in that core's feed for each rescued UE that has a number.

**Test.** A case of `TestAUEsTextsPassNoneThatACutOffCoreHolds`.
