# Bug 337: after a restore, the store that a take-over had left took records again

**Found by** a model that read the fix of [320](bug-320-take-over-leaves-the-old-store-running.md).

**How it showed.** The old job was still in cron, and ran first after a restore. It took the new ledger's records with exit 0, and the new store was stopped with a gap (2 of 2).

**Cause.** Only the homes knew of the take-over, each for itself, and a backup had only the consumers' names.

**Fix.** A backup has each consumer's tenure. A store is refused everywhere if any home that answers knows of a higher tenure, and it keeps that, for a restore from an earlier backup.

**Cost.** A backup has one more number for each consumer. A store that has been left has the file `.taken-over`, or that row, and each round of `load` makes one more query for it. A take-over that has reached one home stops the old job at all of them. Nothing was measured.

**What is left.** If the backup is older than the take-over, and the old job has not run between that and the restore, nobody but the new store knows. Whichever runs first then takes records, until the new one has run: [bug 352](bug-352-restore-forgets-a-take-over.md).

**Tests.** `TestARestoreLeavesTheOldStoreStopped` in test/operator, and `TestAStoreThatWasLeftIsRefusedByHomesThatDoNotKnowOfIt`.
