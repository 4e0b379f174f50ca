# Bug 124: peers flooded a policer

**Found by** a model testing release 0.4 from outside; which part it had was not recorded.

**How it showed.** Behind a policer of 20 Mbit/s, a recovering node's peers offered 1,000.

**Cause.** Inside a core the window had a floor of 256 kB, and segments that timed out did not count as lost.

**Fix.** Heavy loss halves the window past that floor. A copy of 13 MB was offered as 23, where it had been 406. A policer of 3 Mbit/s is still offered twice its rate. See [mesh-pacing.md](mesh-pacing.md). No failed try was recorded.

**Test.** `TestBulkKeepsNearTheRateOfAPolicer`.
