# Bug 177: a reader could erase the audit log, and some refusals were in none

**Found by** two models, trying public bug reports on Baton, and reviewing the guards.

**How it showed.** 7,000 refused requests with paths of 16 kB rotated a bar out of the log in 37 s. Five of five refused reads and authentications were not logged. No line was synced.

**Cause.** One log of bounded size took whole paths from any token, and whether to log went by the route alone.

**Fix.** Each role has its own files, a request is cut at 300 characters, and every request by too low a role is logged. Cutting the path alone would have left a `billing` token able to do the same in 25 minutes.
A request's first line is synced before it runs. One goroutine at a time writes a file, and takes along all the lines that wait, so they share a sync. Others wait for at most 5 s,
which is also the audit log's part of fault 184: a hung disk used to hold every change for good.

**Cost.** A change waits for one more sync. A log shipper must take every file of `audit/`.

**Test.** `TestARefusedTokenWritesLittleAndNothingBesideTheChanges`, `TestAChangeIsRefusedWhileTheAuditLogsDiskHangs`, and `TestEveryRouteHasItsRoleItsAuditLineAndItsLimits`, which walks every route for its role, its audit line and its limit on size.
