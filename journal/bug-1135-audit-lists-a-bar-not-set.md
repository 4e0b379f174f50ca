# Bug 1135: the audit log listed a bar that an import did not set

**Found by** a model that tried to break recent fixes from outside.

**How it showed.** A file with `barred=true` was imported with `--bar-and-balance keep`. The subscriber stayed unbarred, and `standings` had the bar.

**Cause.** The fix of bug 985 listed what a new subscriber would have begun with, also for an update.

**Fix.** An update is listed only if it replaces the standing.

**Cost.** None.

**Test.** `TestTheAuditLogListsOnlyABarThatWasSet`.
