# Bug 1115: a restore dropped segments from level 4

**Found by** a model that tried to break the fixes of texts on real processes.

**How it showed.** Of 20 texts that were begun before `finalise`, one arrived after a restore, with no report.

**Cause.** An application's parts from level 4 all had the zero ID, so the fix of [bug 876](bug-876-restore-doubles-texts.md) took them all for the one that had become whole.

**Fix.** An application's part goes by its label, which is a serial number at both levels.

**Test.** `TestARestoreKeepsSegmentsFromLevel4`.
