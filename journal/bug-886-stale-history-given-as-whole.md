# Bug 886: a cut-off node gave a stale history as whole

**Found by** a model that tested histories from outside.

**How it showed.** A ground node was cut off from the others. A top-up and a bar were confirmed elsewhere. Its history had neither, and named no gap.

**Cause.** The time after a shard's last span was excused if it was within 3 s of "now", and "now" was the latest span of any replica that answered. A replica that answers alone is never behind itself. The same excuse hid a gap that had closed in the last 3 s.

**Fix.** A replica says whether it is still recording: it holds a forwarding lease, and has missed nothing since its last span. Only then is the time after that span excused. If the subscriber's home cannot be found, the gaps of every home are named. The reader's own clock was not used, since a wrong one would make or hide gaps.

**Cost.** A read during an election names a gap of that moment.

**Test.** `TestTheTimeSinceAReplicaLapsedIsAGap`.
