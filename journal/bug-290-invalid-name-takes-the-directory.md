# Bug 290: an invalid consumer name took a directory for good

**Found by.** A model testing the clients and connectors.

**How it showed.** A first `export --consumer 'x y'` failed, but left its positions. The directory was then refused under every valid name.

**Cause.** The API checked the name in a cursor, and not in a read. A store has its positions before it sends a cursor.

**Fix.** A read checks the name too, so no position is written.

**Test.** `TestAnInvalidConsumerNameLeavesTheDirectoryFree`, in test/operator.
