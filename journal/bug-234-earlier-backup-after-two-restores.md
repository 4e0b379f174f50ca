# Bug 234: going back to an earlier backup lowered SQNs, epochs and versions

**Found by.** A model testing chains of restores.

**How it showed.** Backup A was restored, that federation's backup B was restored, and then A again. The SQN fell from 23,040,096 to 11,548,864, and the epoch
and version by half.

**Cause.** Each restore in a chain adds an hour's margin, and the last knew only of A's own federation.

**Fix.** The margins start above those of every forerunner that `--keys-from` has word of; see bug 148. For one that was restored from the same backup only the
time since is added, so repeated restores of one backup rise with the clock, known to each other or not.

**Tried or weighed, and left.** One hour for the whole chain, counted from a fixed origin, would need no word of other restores. But then a later restore has no
slack left for its own clock, and could raise by nothing.

**Cost.** `--keys-from` must be the directory of the federation that ran last, or the one that it was made from.

**Test.** `TestMarginsRiseWhicheverBackupIsRestoredNext`, in internal/operator/backup.
