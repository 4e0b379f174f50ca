# Bug 882: a node refused every change, and `status` said that all was well

**Found by** a model that tested the operator's tools from outside.

**How it showed.** A node's volume was filled. Its Raft log had room set aside, so it ran on. Its audit log had none, so it answered each change with 503.

**Cause.** That failure was only counted and logged.

**Fix.** The node warns `audit_failing`. It keeps the first line that it could not write, with the request's answer, and tries that each second. The warning ends when the line is on disk.
A write that a full disk cut short also ran into the next line, which a reader would then skip. The next line now begins anew.

| not chosen | why |
|---|---|
| End the warning at the next request that succeeds | Clients leave a node that refuses them, so none may come. |
| Probe with a scratch file | It says nothing of the log's own file. |
| Make the node unready | It still votes and forwards, and a supervisor might restart it. |

**Cost.** None while the log works.

**Test.** `TestStatusNamesANodeWhileItsAuditLogIsFull`.
