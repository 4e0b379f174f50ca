# Bug 249: a change of `listen` or `api` alone restarted nothing on another machine

**Found by** a model testing the operator's tools, as a lead that it had no time for.

**How it showed.** `apply` said that it moved the node, and exited 0, while the process went on at its old socket.

**Cause.** `apply` stops only its own machine's processes. Any other stops by itself, and did so only for a new `address`.

**Fix.** A node also stops when a later revision changes its `listen` or `api`, so `apply` waits for it to be started again.

**Cost.** None.

**Test.** `TestANodeStopsWhenApplyChangesWhereItListens`.
