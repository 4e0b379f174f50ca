# Bug 138: one flipped bit cut the log short in silence

**Found by** a model testing replicas and disks, and one trying public bug reports.

**How it showed.** One bit changed in the newest log file of a shard of one replica. The node started, without 508 of 561 confirmed changes.

**Cause.** Pebble takes a bad checksum in its newest file for a write that a crash cut short, drops all that follows, and deletes the file as it opens. Seals do not help: the records that are left are sound.

**Fix.** Commits are numbered, and after each sync the number is written to `log/TALLY`. A log that has fewer is refused, before anything is written. This also catches a newest file that is missing.

**Other ways.** Pebble's own offsets of synced data cannot cover the last block. A mark at a clean stop would not cover a killed process. Syncing the tally would double the syncs of every commit.

**Cost.** One write of 12 bytes to the page cache for each group of commits, and a second reading of the newest file at a start. A power cut may leave the tally half a minute old, and damage to those last writes then still looks like the cut itself.
A data directory that is copied while its node writes may be refused.

**Test.** `TestAFlippedBitLosesNoWriteInSilence`. `TestPowerCutAtEveryOperation` shows that no crash is taken for damage.
