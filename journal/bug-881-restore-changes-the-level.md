# Bug 881: a restore before `finalise` raised the level

**Found by** a model that tested the operator's tools from outside.

**How it showed.** A backup of level 3 was restored while level 4 was on trial. The operator could no longer go back.

**Cause.** Level 3 is written as no level, and `init` gave a file with none the newest. The test found the reverse too: a backup from before `finalise`, restored after it, went back to level 4 and turned off the release's fixes.

**Fix.** A successor has the highest level of the backup, of `--from` and of the files in `--keys-from`.

**Cost.** With only `secrets/` left, an old backup is restored at its own level. `status` then says to finalise.

**Test.** `TestARestoreFinalisesNoUpgradeAndUndoesNone`, `TestEachReleasesBackupRestores`.
