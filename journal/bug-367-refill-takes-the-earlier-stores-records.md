# Bug 367: a refill took the records of the store before it

**Found by** a model that tested the clients and connectors.

**How it showed.** Billing moved from a directory to PostgreSQL, which was then restored from a dump older than the move. `load --refill` took every record from 0, with exit 0 and no note. Of 3,600 bytes, 5,400 were billed (2 of 2).

**Cause.** A refill went from the store's position to the cursor, whichever tenures had had those records. It was the same for a store that had been left, had come back, and was rolled back past both.

**Fix.** A refill takes the records of the tenure that the store remembers, and of the latest. If it would take any others it names them and stops, before it has changed anything.
`--since-take-over` goes on without them, and `--abandon` takes them too. [Bug 382](bug-382-second-refill-skips-its-own.md) was a fault of that.

**Why it asks.** A store may take over from itself, as it does after an accepted loss, or at each run of a job that always has the flag. Once it is rolled back, nothing says whether an earlier tenure was its own.
To skip those records unasked would lose them in that case. An identity for each store would not help, since the rollback takes that too.

**Cost.** One more flag. Such a refill needs every home to answer, and a second run. A store that lacks records of its own, and then another's, can only take them all. Nothing was measured.

**Tests.** `refill_test.go` in internal/operator/charging, and with PostgreSQL `TestADatabaseFromBeforeItsTakeOverIsRefilledWithItsOwnRecords`. No model has a rollback.
