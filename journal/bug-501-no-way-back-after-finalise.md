# Bug 501: the manual's way back from a finalised upgrade did not work

**How it showed.** The manual said to restore an earlier backup with the old binary, and to give `--keys-from` the directory that ran last. cd0bc24 refuses that directory's file for its key `level` (2 of 2).
It advises setting the file aside, which loses what the file knows of pools, leases and nodes that may still run.

**Fix.** A released binary cannot be changed. `baton upgrade phone-file` already prints the file as that release reads it, so the manual now puts that beside a copy of the keys.

**What is left.** The copy has no `successors/`. After an earlier restore from the same directory, the operator must not give that restore's pool again.

**Test.** `TestTheLastReleaseGoesForwardBackForwardAndIsFinalisedUnderCalls` ends by taking those steps.
