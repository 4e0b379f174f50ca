# Bug 296: `replace` took a revoked node's disk, and then failed

**Found by** a model testing the operator's tools.

**How it showed.** `baton replace` of a revoked node set its disk aside, and only then exited 2 with "these credentials are revoked". A later `renew` would have brought that disk back into service, and now had to refill it.

**Cause.** The guard asked whether the shard could spare the disk, and not whether the node could start.

**Fix.** `Machine.Wipe` refuses a revoked node before it touches anything, and says to renew it.

**Cost.** None.

**Test.** `TestReplaceLeavesARevokedNodesDiskAlone`.
