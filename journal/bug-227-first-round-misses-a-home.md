# Bug 227: a home that a consumer's first round missed did not wait for it

**Found by.** A model testing the clients and connectors.

**How it showed.** ground-2 was paused during the first `load --consumer finance`. The default consumer then took and dropped its records, and finance's next
round exited 0 without 1,200 of 2,400 bytes.

**Cause.** A consumer became known ledger by ledger, by its own first cursor.

**Fix.** Every round first reads the consumers of all homes, and reserves a cursor for each that has begun at one and is missing at another, before it moves its
own. A new store reserves its own everywhere before it stores anything. If a ledger has dropped records and still does not know a consumer that has begun, that
one stops and names the gap.

**Tried or weighed, and left.** The API could do this at each cursor, which would cover an operator's own consumer too; every cursor would then wait for the
slowest home. Refusing a first round that misses a home would let one silent home stop the others.

**Cost.** One more read of each ledger a round, and 2 s while a home is silent. If the homes that know a consumer are all silent in another's round, and a later
round reserves its cursor, the gap gets a note and no error.

**Test.** `TestAHomeThatAConsumersFirstRoundMissedKeepsRecordsForIt`, in test/operator.
