# Bug 342: `revoke` stopped a shard beside a dead node that had no API

**Found by** a model that read the fix of [191](bug-191-commands-that-stop-a-shard.md), and shown by the one that mended it.

**How it showed.** In a home of three whose node without `api` was dead, revoking a second exited 0. The shard had lost its majority.

**Cause.** The guard counted only siblings that it could ask. A dead one with no API was not missed.

**Fix.** Every sibling counts. One with no API is probed over UDP, and counts as ready if it runs.

**Cost.** Up to 2 s more for a revocation. Where UDP from the operator's machine does not reach such a node, it counts as down.

**Test.** `TestARevocationCountsSiblingsThatHaveNoAPI`.
