# Bug 140: a position in one ledger passed the records of another

**Found by.** Three models, apart: testing the clients, the operator's tools, and other products' bug reports.

**How it showed.** After a restore, a billing machine with its old `federation.yaml` stored 2 of 6 new records, under old ids, and had the home drop the other
4, with exit 0. A cursor sent late did the same. Two federations made in one second shared their record ids, and one database took 2 of the second's 5 records.

**Cause.** The client made the ledger's name from its own file, a cursor named no ledger, and the generation in the name was a time in seconds.

**Fix.** Every read and cursor of the client names its ledger, and a node that has another answers 409. Each round of `export` and `load` first takes the file
in force from a node. A restored federation refuses a cursor that names no ledger. A generation is the second and six random digits; it stays below 2^53, and
names still sort by time.

**Tried or weighed, and left.** To keep a cursor without a name working after a restore, the new ledger could count on from above the old. Nobody knows how far
the old one came, and TS 32.298 gives the position 32 bits. A node could accept only positions that it had handed to that token, but that fails behind a load
balancer, and proves a read and not a store.

**Cost.** A consumer of the operator's own must add `ledger` before it can move a cursor in a restored federation. Until then it gets 409, and the records stay.
One more request a round. Two federations of one second still share a generation once in a million.

**Test.** `TestNoPositionInAnOldLedgerPassesRecordsOfTheRestoredOne` and `TestFederationsThatAreMadeTogetherShareNoLedger`, in test/operator.
