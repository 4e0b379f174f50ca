# Bug 241: a request that had got 404 ran later

**Found by** a model testing the clients and connectors.

**How it showed.** A keyed delete got 404, while its first attempt waited at a paused node. The subscriber was created and topped up, and the node woke and deleted it.

**Cause.** As in bug 155: no shard remembered the 404.

**Fix.** That of bug 155. A first attempt that waits for over 5 s is also stopped by the deadline of bug 156.

**Cost.** None beyond theirs.

**Test.** `TestARepeatIsRefusedAsAtFirstThoughTheCauseIsMended`.
