# Bug 382: a second `--refill --since-take-over` skipped the store's own records

**Found by** a model that read the fix of [367](bug-367-refill-takes-the-earlier-stores-records.md), which caused it.

**How it showed.** Billing moved once. The database was restored from a dump older than that, and refilled, twice. The second time 2,400 of 7,200 bytes were in neither place, with exit 0 and a note that called them earlier than the take-over (2 of 2).

**Cause.** The flag went on from the latest take-over. But a refill draws a tenure too, and so does a take-over that is run again. The operator knew of only one.

**Fix.** If the lost take-overs leave out different records, the refill lists each with its time and those records, in every ledger, and stops. `--tenure` says which one moved the consumer. With only one, nothing changes.

**Weighed, and left.** A refill could draw the very next tenure, and so be told from a move. That would not tell a repeated take-over, and a move by a machine with a slow clock draws the next tenure too.

**Cost.** One more flag, and one more run in that case. Nothing was measured.

**What is left.** A home drops a take-over at which its cursor did not move. If every home has, the list has only its successor, which leaves out the same records.

**Test.** `TestASecondRefillSkipsNoneOfTheStoresOwnRecords`.
