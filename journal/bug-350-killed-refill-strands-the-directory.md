# Bug 350: a killed `--refill --take-over` stopped a directory for good

**Found by** a model that read the fix of [336](bug-336-second-take-over-doubles-a-hidden-file.md), which caused it.

**How it showed.** The export was killed with a hidden file, and run again. Every later run said that the cursor was behind the directory (2 of 2). If another place took over instead, a record was in both.

**Cause.** A refill's file could span the cursor, and a take-over settles a hidden file as a whole.

**Fix.** A refill ends a file at the cursor.

**Cost.** A refill writes at most one more file for each ledger, with its syncs and its cursor. It was not measured.

**Test.** `TestARefillThatTakesOverMayBeKilledAtAnyStep`.
