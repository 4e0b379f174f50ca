# Bug 1050: one lost datagram hides a session's end from a silent UE

**Found by** the model that fixed [bug 974](bug-974-a-silent-ue-missed-what-came-in-a-cut.md).

**How it shows.** A subscriber is deleted during a loss of 40 ms between its core and its edge. Its packets stop, but a UE that sends none is told only after 5 minutes.

**Cause.** A core tells of a session's end once, and the edge's heartbeat sees only a loss that takes a beat with it. Nor is there a heartbeat with a refuge.

| option | verdict |
|---|---|
| The core repeats that word | Every handover ends a bearer in the same way and nothing acknowledges it, so that needs a new answer from the phone. |
| The home tells the edge, on the mesh | It does not know the edge of a session's first epoch. |
| Each phone asks every 30 s | Rejected for bug 974: 3,300 probes a second for 100,000 UEs. |
| **The same, within 250 probes a second** | Chosen. It also covers a refuge, and a source that was frozen when the word came, which `TestGNBSeeds` found. |

**Cost.** Those probes. A silent UE learns within 20 s at an edge with up to 5,000, and within 50 s at one with 12,500.

**Test.** `TestASilentUEIsToldOfItsDeletionThoughOneDatagramIsLost`.
