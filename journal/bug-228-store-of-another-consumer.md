# Bug 228: a store moved another consumer's cursor

**Found by.** A model testing the clients and connectors.

**How it showed.** `billing load` was typed once without its `--consumer`. It set the default consumer's cursor to the database's position, and the home dropped
all 2,400 bytes that the files lacked. It exited 0.

**Cause.** A position in a store did not say whose it was.

**Fix.** The key of a position ends in `@NAME`, unless it is the default consumer's, which is all that earlier releases stored. A store that has a position of
another consumer is refused before any request.

**Tried or weighed, and left.** A column in `charging_cursors` would need a right to alter the table, which `load` is promised not to need.

**Test.** `TestAStoreMovesOnlyItsOwnConsumersCursorAndCanBeRefilled`, in test/operator.
