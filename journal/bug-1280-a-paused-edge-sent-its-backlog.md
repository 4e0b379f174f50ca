# Bug 1280: an edge that had been paused sent its whole backlog

**Found by** a model that [tested edges and upgrades](check-of-edges-and-upgrades.md) from outside.

**How it showed.** Stop an edge's process for 6 s under a call. All the uplink that had waited was then delivered, and billed.

**Cause.** Only a loop that was short of time dropped old packets, and one pause is deliberately not taken for that.

**Fix.** Any loop drops the packets that have waited a second in either socket, but for those of emergency calls. The 80 ms of a pressed loop would lose frames that a call could still use, after a short stall.

**Cost.** Data that a longer pause had only delayed is now lost. The loop counts as pressed for a second afterwards.

**Test.** `TestALoopThatHasBeenPausedDropsWhatHasWaited`.
