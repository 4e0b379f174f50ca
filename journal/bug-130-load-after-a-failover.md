# Bug 130: `load` hung after a failover

**Found by.** A model that tried other products' public bug reports on Baton.

**How it showed.** The database's old address fell silent, and its name moved. `load --every` hung for 400 s; with a limit on transactions, still for a minute
with no word. Behind PgBouncer every run but the first failed.

**Cause.** A connection was kept from round to round, and statements were prepared in a session that a pooler shares.

**Fix.** No statement outlasts its transaction, a transaction has a minute, and no connection outlasts its round. A round that follows a failover looks the name
up again, and gives up on a silent address in 10 s.

**Cost.** A new connection each round.

**Test.** `TestAServerThatFallsSilentIsGivenUp` in internal/operator/charging, and `TestLoadNamesWhatADatabaseFromBeforeItsFirstRoundLacks` in test/operator.
