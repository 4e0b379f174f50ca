# Bug 286: `apply` moved a whole shard that it could not tell

**Found by** a model that tested the operator's tools.

**How it showed.** Three nodes with no `api`, or one out of the operator's reach, were moved by one `apply`. It wrote all three steps before the first node had started. The old processes exited on reading the file, and every new disk was empty.

**Cause.** A step went ahead if the shard's leader heard the other nodes. A leader that lacked the last step still heard the old process. The wait for a moved node's API hid that, where there was one, and in the first run.

**Fix.** A step waits until the leader goes by the last revision, and has met each other node in its present incarnation. It says both in its status, which comes by the mesh. `apply` also says what to start for a node with no API.

**Cost.** `incarnations` in a node's status.

**Test.** `TestNoNodeMovesUntilItsLeaderHasSeenTheLastOneStart`.
