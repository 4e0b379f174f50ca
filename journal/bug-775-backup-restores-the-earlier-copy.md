# Bug 775: a backup restored the earlier of two copies

**Found by** [reading](review-of-rehoming-and-texts.md), which took it for harmless. But if the subscriber's number had gone to another meanwhile, both were restored with it.

**Cause.** Merging gives all homes' first passes one age, and each home's edits were counted from its own first pass. Eight homes are read at a time, so those begin far apart.

**Fix.** The backup notes every home's count of edits before it reads any. The format is the same. It reads more a second time: all that was edited since the start, where it was since each home's turn.

**Test.** `TestABackupRestoresTheLaterCopyThoughBothAreOfFirstPasses`.
