# Bug 876: a restore doubled the texts that were in transit

**Found by** a model that tested backups from outside.

**How it showed.** 20 of 350 mailboxes had a text twice.

**Cause.** A backup reads the stages in the texts' order, so that it misses none. It may read one in two stages, and nothing said that the copies were one text.

**Fix.** A text keeps the IDs of its first and last parts. A restore names each text or report of a later stage to its sender's home, which drops its copy and its parts. A text from level 4 goes by its sender, time and label.

Dropping the copy at the receiver was the other way. But its phone may take the first before the second arrives, so the home would have had to remember them all.

**Cost.** About 15 bytes for each waiting text, and up to 26. A text that the backup has only in transit, and that was delivered afterwards, is still delivered again.

**Tests.** `TestATextThatABackupHasReadInTwoStagesIsRestoredOnce`, `TestPartsThatMadeATextDuringABackupAreNotRestoredBesideIt`.
