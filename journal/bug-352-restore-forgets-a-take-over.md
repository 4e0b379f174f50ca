# Bug 352: after a restore from before a take-over, the old job takes records

**Found by** a model that read what the fix of [337](bug-337-restore-lets-the-old-store-back.md) had left.

**How it showed.** A backup, a take-over, and a restore of that backup. The old job had not run since the take-over, and ran first. It took the new ledger's records with exit 0. If it was a `load`, and the new job ran meanwhile, both had them.

**Fixed.** No record is in both places: that was [bug 351](bug-351-load-doubles-a-round-at-a-take-over.md). spec/rounds.pml has the restored ledger, and `TestARestoreFromBeforeATakeOverDoublesNoRecord` plays it.
The new job's first run stops the old one for good, and names the records that went there. None is lost.

**Why the rest was at first left.** Take two histories, which differ only in that another machine ran `--take-over` after the backup. Only that machine's store and the lost homes learnt of it.
The backup, the restored homes and the old store are the same in both. So the old job is served in both, or refused in both.

| design | verdict |
|---|---|
| Refuse every store after a restore until it is given `--take-over` | Every job that goes on through a restore today would stop. An operator who adds the flag to the old job has the same fault, with a higher tenure. |
| Leave word of a take-over in the federation's directory, for `init --keys-from` | A billing machine has only a copy of two files. |
| Serve nobody until the new store has had time to run | No time is enough, and billing stops for it at every restore. |

The old job also needs the restored federation's token, so somebody has to set it up again.

**Fix.** The first of those designs after all. To stop and ask is the only answer that is right in both histories, and each job must be given a new token at a restore anyway.
A store whose positions are all in other federations' ledgers is refused until it is given `--take-over` or `--refill`. `baton restore` says so. The records wait meanwhile.
A consumer that is newer than the backup then begins at the oldest record that is kept, and not at the other consumers' cursor as in an ordinary take-over.

**Cost.** One step more in a restore. A consumer of the operator's own, and a job that always has the flag, are not stopped.

**Tests.** `TestARestoreFromBeforeATakeOverLeavesTheOldStoreStopped` and `TestAStoreOfAnotherFederationGetsEveryRecordOnceItTakesOver`.
