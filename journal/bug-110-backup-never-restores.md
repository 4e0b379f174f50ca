# Bug 110: a backup exited 0 and never restored

**Found by** models testing from outside, and trying other projects' public bug reports.

**How it showed.** A backup was taken while subscribers moved, and its restore left 195,000 of 400,000 missing. A plan at only one home, or a balance past 2^53, did the same.

**Cause.** A restore was ordinary provisioning, and gave up at the first row that it refused. The backup read one home's plans.

**Fix.** A backup passes again over what was edited, and a restore merges the copies and refuses no row. Neither got measurably slower. See [closed-restore.md](closed-restore.md) for the options.

**Test.** `TestABackupTakenAmongChangesRestoresWhole`, `TestNoSubscriberKeepsABackupFromRestoring`.
