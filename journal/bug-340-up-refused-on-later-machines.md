# Bug 340: after an edit with everything stopped, `baton up` worked only on the first machine

**Found by** a model that read the fix of [299](bug-299-edits-in-place-that-still-pass.md), which caused it.

**How it showed.** Every node was down, and every machine had an edit that running nodes would refuse. `baton up` started the first machine, and was refused on each later one (3 of 3).

**Cause.** A node's machine has no token with which to ask for a running node's file. The check then fell back on whether any node ran, and took those that had just started with the edit for nodes without it.

**Fix.** `/healthz` gives a digest of the node's file in a header. `up`, `restart` and `replace` refuse only if some node answers with another, and name it. The fallback went, and so did `up`'s own `--take-edit`.

**Cost.** Anybody who reaches an API can tell when its file changes. Nodes with no `api`, or out of reach, have no say.

**Test.** `TestNoStartAdoptsAnEditThatRunningNodesRefuse`, at its end. Its first form passed without the fix, as a model that took the fix out found: the node that had started had its disk in
the same directory, so `up` took the edit for the last good file and asked nobody. That disk is now elsewhere.
