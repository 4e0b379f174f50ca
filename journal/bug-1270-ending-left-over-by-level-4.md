# Bug 1270: an ending that 0.6.0 left over went on splicing

**Found by** a model that read the fixes of texts, as a lead. A test in one process showed it.

**How it showed.** A1 A2 A2 came before `finalise`, and B1 B2 C1 C2 after it. B1 A2 and C1 B2 were delivered.

**Cause.** Level 4 remembers no whole texts, so level 5 had nothing to compare the waiting A2 with.

**Fix.** A segment that level 4 took before its text's first is doubtful: a later one displaces it. Reporting it at once would have lost a true text that came out of order across the upgrade or a restore.

**Cost.** Such a true text waits 4 to 6 s. A sender that takes longer between B1 and B2 is still spliced, as it was by 0.6.0.

**Tests.** `TestAnEndingThatLevel4LeftOverSplicesNoTexts`, `TestATextOutOfOrderIsJoinedAcrossAnUpgrade`.

**Since then.** [One rule](joining-segments.md) has replaced this fix, and passes its test.
