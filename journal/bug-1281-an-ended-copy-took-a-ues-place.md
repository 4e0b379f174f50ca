# Bug 1281: at a restart, an ended copy of a UE took the live one's place

**Found by** `TestEdgeSeeds`, at seed 166 of one deal.

**How it showed.** A UE lost its session when its edge's process was killed, and its last 1,000 bytes were never billed.

**Cause.** The edge had learnt from the home that its copy of the UE was old. That was still handing in its counts when the UE came back. A record does not say whether an ended UE's core has had its goodbye, so the next process restored the old copy with its session, to say one. The live copy was then refused, since its session was held, and its records were erased.

**Fix.** An ended copy gives its session up when a later one is restored. It still hands in its counts.

**Test.** `TestARestartKeepsAUEBesideAnEndedCopyOfIt`.
