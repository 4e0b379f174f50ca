# Bug 1207: after a restore, a phone's new texts were held for two hours

**Found by** a model that tested the operator's tools under load, from outside.

**How it showed.** A phone sent a text after the last backup, and stayed on through a restore. Its next texts were saved, and waited for the one that the restore had lost.

**Cause.** A phone said that its earlier parts might be lost only if its federation file had changed. It can be served before it has the new file.

**Fix.** A phone says so whenever its last part was saved in another session. The home, which knows whether it has that session, decides. For phones of 0.6.0, a restored home also lets the first part of each sender in the backup wait for none.

**Runs.** Its case was right three times on real processes, and so was its control.

**Cost.** Up to 10 bytes in a session's first part. If that first part after a restore has truly overtaken another, the other is reported as `overtaken`. A phone of 0.6.0 whose very first text was lost still waits.

**Tests.** `TestAfterARestoreNoTextWaitsForOneThatWasLost`, `TestAPartNamesTheOtherSessionThatSavedTheOneBefore`.
