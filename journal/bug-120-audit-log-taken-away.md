# Bug 120: changes went unlogged once the audit log was moved

**Found by** a model testing release 0.4 from outside; which part it had was not recorded.

**How it showed.** `audit.jsonl` was compressed or removed, and further changes were in no log.

**Cause.** The node went on writing to the file that it had opened.

**Fix.** Before each line it looks whether the file has been moved, removed or emptied, and opens it again. Neither its cost nor any failed try was recorded.

**Test.** `TestTheAuditLogGoesOnAfterItIsTakenAway`.
