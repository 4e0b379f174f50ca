# Bug 351: a `load` in the midst of a round at a take-over stored it in both places

**Found by** a model that read what the fix of [320](bug-320-take-over-leaves-the-old-store-running.md) had left.

**How it showed.** A trigger held `billing load` in its transaction while `billing export --take-over` ran. The database and the directory then had the same three records.

**Cause.** A tenure fences cursors, and a database commits before it sends one. So the home could not tell a store that was idle from one that had the next 20,000 records, and the new store began at the cursor in both cases.
A directory never had this fault, since it hides a file until its cursor has moved. Bugs [336](bug-336-second-take-over-doubles-a-hidden-file.md) and [350](bug-350-killed-refill-strands-the-directory.md) were about those files.

**Fix.** Before each transaction's records, `load` has the home log a *round*: its tenure, and how far it will store. A lower tenure cannot begin one. The store that has begun one may finish it in spite of a take-over, also in a later run.
The new store has its tenure logged, then looks, and takes nothing from a ledger while an earlier round is open. It names those records. spec/rounds.pml was written first.

A store whose first cursor carried its tenure, as after a restore, had not looked again. It does now.
The first version stored a new position in the same transaction as its first records. A kill then left a round that no database took for its own.

| option | verdict |
|---|---|
| Move the cursor before the commit | A kill in between leaves records that no store has and no backup copies. |
| Stage the rows in a third table, as a directory hides a file | One mechanism for both, but every row is written twice, and each role needs new rights. A killed job that is never run again hides its rows with no word. |
| Delete the rows on learning of the take-over | Needs DELETE, misses rows that a trigger has filed elsewhere, and they may have been billed by then. |
| `PREPARE TRANSACTION` | PostgreSQL has it off by default. |
| Begin the new store after the open round | If the old job is dead, nobody has those records, and nobody is told. |
| Use rounds for directories too, and drop the list of take-overs | Less code in the end. But a directory that is gone would then block a take-over, which today it does not, and after `--abandon` a hidden file would again need that list. |

So the mechanism has grown by one field, and is no simpler.

**What no rule can do.** If the old database never answers again, one that committed and one that did not look the same to everybody else. To take the round may double it, and to skip it may lose it. The take-over therefore stops, and `--abandon` is the operator's word that it did not commit. `--refill` says as much.

**Cost.** One more request, log write and audit entry for each transaction that has records, of up to 20,000. One more query for each ledger in a round, and a row `take-over LEDGER` in a database that has taken over. Two more numbers in each cursor of a snapshot.
A take-over that meets a round exits 2, and must be run again. The time of a load was not measured again.

**Tests.** test/operator/takeover_test.go, with PostgreSQL, and `TestARoundThatEndsAfterATakeOverIsInNoOtherStore` and `TestAStoresFirstCursorFindsARoundThatHasJustBegun`.
