# Bug 1072: a history lacked the usage that waited for a full ledger, and named no gap

**Found by** a model that tested the core from outside, beside [bug 950](bug-950-a-full-ledger-hid-emergencies.md).

**Cause.** A history sums the records as they enter the ledger. A full ledger takes none.

**Fix.** While its ledger is full, each replica records one `Shed` event after another, which a reader gives as a gap. The gap stays when the ledger has room again, since the usage that waited is then shown at that later time.

Summing the bytes as they are billed would fill most of the gap. Calls and texts would still wait at their cores, and the sums go by positions in the ledger since bug 885.

**Cost.** The gap is named for all that home's subscribers, and lasts up to 10 s too long.

**Test.** `TestAHistoryHasAGapWhileTheLedgerIsFull`. The first case, with 22 million records, was not played again.
