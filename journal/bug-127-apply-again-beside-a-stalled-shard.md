# Bug 127: `apply`, run again, would not start the node that it had stopped

**Found by** a model testing the operator's tools.

**How it showed.** `apply` was killed after it had stopped a node, and a sibling then restarted and waited for that node. Run again, `apply` said to restore a backup.

**Cause.** It allowed for a shard that lacks a node which it is about to start, but only if the shard had a leader to say so.

**Fix.** A silent shard is accepted if one of its nodes is stopped on this machine and is not waiting its turn. `apply` starts that first, and takes no step until the shard can spare the next.

**Cost.** None.

**Test.** `TestApplyStartsTheNodeThatItsStalledShardWaitsFor`.
