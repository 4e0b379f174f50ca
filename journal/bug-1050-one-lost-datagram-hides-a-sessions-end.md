# Bug 1050: one lost datagram hides a session's end from a silent UE (open)

**Found by** the model that fixed [bug 974](bug-974-a-silent-ue-missed-what-came-in-a-cut.md).

**How it shows.** A subscriber is deleted during a loss of 40 ms between its core and its edge. Its packets stop, but a UE that sends none is told only after 5 minutes.

**Cause.** A core tells of a session's end once, and the edge's heartbeat sees only a loss that takes a beat with it. Nor is there a heartbeat with a refuge.

**What would mend it.** The core could repeat that word. But every handover ends a bearer in the same way and nothing acknowledges it, so that needs a new answer from the phone. Not tried.

**Test.** `TestASilentUEIsToldOfItsDeletionThoughOneDatagramIsLost`, which is expected to fail.
