# Bug 868: `--refill` succeeded without a removed ledger's records

**Found by** a model that tested growth and removal from outside. A database was rolled back after `apply --remove`. The refill exited 0 with half the bytes missing.

**Cause.** A job looked only at the present homes, and nothing remembered where the removed ledger had ended.

| option | verdict |
|---|---|
| Give the heir the records | Up to 512 MiB through a feed, and a second ledger at the heir with its own positions and cursors. Not tried. |
| Give the heir the end | The job then depends on one home, and the end is not final when the bequest is sent. |
| **Write the end in the federation file, in the revision that removes the shard** | Chosen. Every job has that file. |

A store that is short of that end still gets all other records, and each round fails and names the missing ones, until `--take-over --force`. A store that begins later is given the end as its position.

A removal below level 5 leaves no end.

**Test.** `TestAStoreThatLosesRecordsOfARemovedLedgerIsToldUntilThatIsAccepted`.

## The records themselves

That fix named the records, and they were still gone. Now `apply --remove` first writes all that the ledger keeps to a file in the federation's directory, and does not go on if it cannot. A job that lacks some names that file.
The operator adds them as after a restore, by `recordId`. A job could not read the file by itself, since it may run on another machine.

**Cost.** A removal reads up to 512 MiB of records once more. That was not timed. The file has subscribers' usage in it, and only its owner can read it.

**A lead that was wrong.** A model that read the first fix thought that `--take-over --refill` would name a removed ledger's records after a restore too. `Refound` builds a new layout, which lists no removed ledger. The test now plays that, with real processes.

**Test.** `TestAHomeIsRetiredAndThenRemoved`.
