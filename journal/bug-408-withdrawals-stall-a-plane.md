# Bug 408: withdrawals from a large coverage plan stall a plane

**How it showed.** Twenty small withdrawals at once, from a plan of a million cells, silenced a call for 3.5 to 11 s.

**Cause.** Each copied, sorted and indexed the whole plan inside the log's apply, on every replica at once. Bug 191 had mended that for announcements only.

**Options.**

| option | why not |
|---|---|
| Keep whole moves, and edit them in place through the index by cell | A filter by target still touches all of them. A cursor for doing that in parts is unsound: a move sorts by its cells, so another withdrawal can carry it back past the cursor. |
| Keep the filters, and apply them as the plan is read | Each must spare what was announced after it, and the plan's size is unknown until they are worked off. |
| **A set of cells' moves, in two B-trees** | Chosen. A key never changes, so a cursor is sound, and the API can send a large withdrawal or announcement as several entries. |

**Cost.** The list joins announcements with the same window and target. A large change is no longer atomic at one shard; it never was across a core's shards.
A look-up is two descents where it was one of a map, so the sweep remembers each cell's for a step. The old form stays until the upgrade is finalised.

**Test.** `TestWork` in the simulation, and `TestAPlanSaysWhatThePreviousLevelsWould`.
