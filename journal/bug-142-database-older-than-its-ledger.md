# Bug 142: a database from before a ledger's first round hid its gap

**Found by.** A model testing the clients and connectors.

**How it showed.** The database was restored from a dump whose tables were empty. `load` exited 0, and 2,400 of 3,000 bytes were missing. A second `export` into
a new directory likewise took records, and left the first a gap.

**Cause.** A place with no position in a ledger began at the home's cursor, wherever that was.

**Fix.** Named consumers already had a new place refused once its consumer has run. The refusal now names the missing records, and a rollback as a cause.
`--take-over` says where it takes up a ledger, for a database too, and lapses after the first good round: with `--every` it used to excuse any later rollback. A
new consumer of a database has the home keep its records before it stores any.

**Tried or weighed, and left.** A new place could be let in while the ledger is still empty, which would spare a trial in a scratch database the flag. But
`export` and `load` started together on a new federation would then split one bill between them.

**Test.** `TestLoadNamesWhatADatabaseFromBeforeItsFirstRoundLacks` in test/operator, and `TestTakingOverDoesNotExcuseALaterLoss` in internal/operator/charging.
