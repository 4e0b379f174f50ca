# Bug 324: a plane that `status` did not list was retired as empty

**Found by** a model that tested the operator's tools, beside [318](bug-318-node-that-missed-a-revision.md).

**How it showed.** A ground machine that had missed the adding of a plane came back while `apply` waited for that plane to drain. `apply` said that no session was left, removed the plane and exited 0. Two calls dropped, and 240 kB were never billed.

**Cause.** The command added up the plane's shards in one node's answer. That node knew of none, and the sum of none is 0. `baton drain`, and the refusal to retire a silent plane, did the same.

**Fix.** All three go by the shards that the file in force gives the core, and need an answer from each. In the same case `apply` exits 1, and both calls go on.

Filling in the missing shards in the client, for every command, was weighed and left. A client's file can be the one that is out of date, and `status` would then call a retired plane dead.
The other guards already look each shard up by its id.

**Cost.** None.

**Test.** `TestAPlaneThatANodeDoesNotListIsNotTakenForEmpty`.
