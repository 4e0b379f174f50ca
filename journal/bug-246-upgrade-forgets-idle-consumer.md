# Bug 246: after an upgrade a new consumer dropped the old one's records

**Found by.** A model testing upgrades.

**How it showed.** 0.4.0's `export` had run while one ledger was empty. After the upgrade a new consumer took and dropped that ledger's first records, and the
old one lacked 600 of 1,800 bytes.

**Cause.** 0.4.0 stored no consumers, so only a cursor above 0 shows that it had one.

**Fix.** That of bug 227: the default consumer is known at the other ledger, so the round reserves its cursor. If 0.4.0 had exported no record at all, the old
consumer names the gap, and `--refill` closes it.

**Tried or weighed, and left.** Assuming a default consumer in every upgraded ledger would fill those of an operator who has none.

**Test.** `TestAHomeThatAConsumersFirstRoundMissedKeepsRecordsForIt`, in test/operator.
