# Bug 302: a node that was moved by hand and started at once was never accepted

**Found by** a model that read the fix of [191](bug-191-commands-that-stop-a-shard.md), which caused it.

**How it showed.** A dead node's `incarnation` was raised by hand, and it was started within 3 s. Its siblings kept the old file for good: "cannot move by hand while it runs".

**Cause.** They wait for 2 s of silence before they adopt a move, and heard the new process.

**Fix.** A process with a later incarnation than the file in force is the successor, and does not count as the node still running.

**Cost.** None.

**Test.** `TestANodeThatIsMovedByHandMayStartAtOnce`.
