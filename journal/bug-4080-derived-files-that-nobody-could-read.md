# Bugs 4080 and 4081: derived files that nobody could read

**Found by** a model tester of the operator's procedures.

**How they showed.** With `transit_calls`, every native phone refused its file (4080). After one restore of a federation with a mirror, the next was refused, and so was the way back (4081).

**Cause.** The phones' file and a restore's note each lower the level, and kept a key that the lower level lacks.

**Fix.** The phones' file has no `transit_calls`. The note is at level 6, which has mirrors, and this release reads the notes of level 5 that 0.8.0 wrote. Every file is now parsed before it is signed, and the phones' file before its revision is taken.

**Cost.** None.

**Tests.** `TestNoDerivedFileHasAKeyFromAfterItsLevel`, `TestARestoreGivesOutNoIMSAddressOfAForerunner`.
