# Bug 320: `--take-over` did not stop the old store, and both got the same records

**Found by** a model that tested the clients and connectors.

**How it showed.** `billing export`, then `billing load --take-over` while no record waited. The old job, left in cron, went on taking records (5 of 5). When both ran at once, both
delivered the same `recordId` and exited 0 (2 of 5).

**Cause.** A cursor was only a position, so a store learnt of a take-over only by being behind. The take-over wrote nothing at the home.

**Fix.** A store has a tenure, which goes with each cursor, and a home refuses one below the highest that it has seen. A store that takes over draws a higher one, stores it, and has the home log it
before it reads where to go on. The home notes where the cursor then stood, so an old directory knows whether to show or to discard a hidden file. A new store after `billing forget` draws one too, and
so does `--refill` if a rollback has lost the store's own.

**Weighed, and left.**

| option | verdict |
|---|---|
| A random identity for every store | Every database would get one more row at the upgrade, and after a restore whichever store ran first would own each ledger. |
| A cursor that says from where it moves | Only one of two racing stores would win each round, but the old one could still win. |

**Cost.** One more query in each round of `load`. A store that has taken over has the file `.take-over`, or the row `take-over` in `charging_cursors`.

**What is left.** A database commits before its cursor moves. So an old `load` that was in the midst of a round at the take-over could keep that round's records,
until [bug 351](bug-351-load-doubles-a-round-at-a-take-over.md). A consumer of the operator's own is stopped only if it sends a `tenure`.

**Tests.** `tenure_test.go` in internal/operator/charging, `TestATakeOverStopsTheJobThatWasLeftRunning` in test/operator, and spec/tenures.pml.
