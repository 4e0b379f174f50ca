# Bug 4135: `baton down` exited 0 while a supervisor ran an edge

**Found by** a model tester of operations.

**Cause.** A supervised node was known by its disk, and an edge has none.

**Fix.** An edge counts as supervised if something that `baton up` did not start has its port.

**Test.** `TestDownSaysThatASupervisorStillRunsAnEdge`.
