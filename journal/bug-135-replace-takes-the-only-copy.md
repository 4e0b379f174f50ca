# Bug 135: `replace` took the only copy

**Found by** a model testing replicas and disks.

**How it showed.** One node was stale and one half refilled when the third's process died. `baton replace` of the third set its disk aside, and a bar, a top-up and a subscriber were gone.

**Cause.** The guard counted peers with a term above zero as having the state. A node adopts a term before it copies anything. The other way through the guard believed any peer that listed somebody as voted out, though that may be the stale peer's old log speaking.

**Fix.** A disk is set aside only if the shard serves without it, or a partner that has recovered and still holds its forwarding lease can vouch for it. In a stalled shard `replace` starts a node empty only if its disk is gone already.

**Other ways.** Asking peers for their applied index proves nothing: a refill can have the snapshot and lack the log after it. Comparing with the stopped node's own log needs that disk to open, and then the node can simply be started, which is what the refusal says.

**Cost.** In a stalled shard, an operator whose disk is damaged but present moves it away before `replace`. `TestReplacingTheDeadNodeCuresAStall` replaced a sound disk in a stalled shard; it now expects the refusal, and then removes the disk.

**Test.** `TestReplaceLeavesWhatMayBeTheOnlyCopy`.
