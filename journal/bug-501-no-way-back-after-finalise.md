# Bug 501: the manual's way back from a finalised upgrade did not work

**How it showed.** The manual said to restore an earlier backup with the old binary, and to give `--keys-from` the directory that ran last. cd0bc24 refuses that directory's file for its key `level` (2 of 2).
It advises setting the file aside, which loses what the file knows of pools, leases and nodes that may still run.

**Fix.** A released binary cannot be changed. `baton upgrade phone-file` already prints the file as that release reads it, so the manual now puts that beside a copy of the keys.

**Earlier restores.** The copy had no `successors/`, so an earlier restore's pool could be given out again. Those notes are now written as the last release reads them, and the manual copies them. `TestARestoreFinalisesNoUpgradeAndUndoesNone` checks their level.

**Test.** `TestTheLastReleaseGoesForwardBackForwardAndIsFinalisedUnderCalls` ends by taking those steps.
