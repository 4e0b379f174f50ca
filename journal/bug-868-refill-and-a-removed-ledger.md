# Bug 868: `--refill` succeeded without a removed ledger's records

**Found by** a model that tested growth and removal from outside. A database was rolled back after `apply --remove`. The refill exited 0 with half the bytes missing.

**Cause.** A job looked only at the present homes, and nothing remembered where the removed ledger had ended.

| option | verdict |
|---|---|
| Give the heir the records | Up to 512 MiB through a feed, and a second ledger at the heir with its own positions and cursors. Not tried. |
| Give the heir the end | The job then depends on one home, and the end is not final when the bequest is sent. |
| **Write the end in the federation file, in the revision that removes the shard** | Chosen. Every job has that file. |

A store that is short of that end still gets all other records, and each round fails and names the missing ones, until `--take-over --force`. A store that begins later is given the end as its position.

**What is left.** The records cannot be fetched again, and a removal below level 5 leaves no end.

**Test.** `TestAStoreThatLosesRecordsOfARemovedLedgerIsToldUntilThatIsAccepted`.
