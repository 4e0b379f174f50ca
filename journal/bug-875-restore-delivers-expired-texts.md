# Bug 875: a restore delivered texts that had expired

**Found by** a model that tested backups from outside.

**How it showed.** A code expired after the backup, its sender was told so, and the restored federation delivered it.

**Cause.** A restored text had all the validity that was left at the backup.

**Fix.** `baton init --from-backup` writes how long the old federation ran after the backup, and each text loses that. The file's `lost_seconds` would not do: it has hours of margin, and the time in which no home ran.

**Cost.** A restored text may expire up to 5 s early, and by as much more as the backup took to reach it. `--stopped-at now` counts the outage too.

**Test.** `TestARestoreAgesATextAndNamesItToItsSendersHome`.
