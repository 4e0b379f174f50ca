# Bug 148: a second restore gave out addresses that phones still had

**Found by.** A model testing the operator's tools.

**How it showed.** A backup was restored twice with the same `--pool`, or a restored federation's backup with the first one's pool. 3 of 3 addresses were on two
phones, and 102 packets reached the wrong one. `init` also went ahead beside ground nodes that had moved since the backup.

**Cause.** The checks knew only the federation file in the backup.

**Fix.** They now cover every forerunner that there is word of: the backup's file, the file in `--keys-from`, and the successors that `init` has noted in that
directory. A new file lists under `former_pools` what is not free yet, so a backup carries it on. A `--stopped-at` from before a later federation was made is
not taken for its end. The margins start above the highest of any forerunner, since restoring an older backup and then a newer would have lowered them.

**Tried or weighed, and left.** `restore` could leave its note in the backup, which both restores share. Backups are often read-only, and copied.

**Cost.** Making a successor anew with the same pool needs its note deleted; the refusal names it.

**Test.** `TestNoRestoreTakesAnAddressOfAnyForerunner` and `TestANodeThatMovedAfterTheBackupIsLookedFor`, in internal/operator/backup.

## With only the keys

**How it showed.** With nothing left but `secrets/` and a backup from before an earlier restore, `init` took that restore's pool again.

**Cause.** A first and a second restore then have the same inputs, so nothing can tell them apart, and `init` assumed the first.

**Fix.** It assumes the second. Without a `federation.yaml` beside the keys, every pool counts as held until the lease plus 30 minutes after `--stopped-at`.
`--pool-never-used` is the operator's word that the new one is not, and does not outweigh a file that says otherwise.

**Tried or weighed, and left.** Each restore could begin at an offset in the pool that the time gives. Two of them would then collide less often, but surely once
the pool is half used.

**Cost.** Such a restore needs one more flag, or waits 31 minutes. A whole directory that is an old copy still passes for that of the last federation.

**Test.** `TestARestoreWithOnlyTheKeysTakesNoAddressOfAnEarlierOne`.
