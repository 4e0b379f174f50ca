# Bug 4139: a restart yielded to a mirror that could not serve

**Found by** a model tester of [the fix of 4035](the-sounder-member-serves.md). With the mirror's cable out, an orderly restart silenced calls for 412 to 482 ms. With the mirror's machine off it took 121 to 192.

**Cause.** Every member that ended yielded. The mirror took over, and gave way again once the other had started and been sent a copy.

**Fix.** Beside such a mirror a member yields only if it is stopped for good. Otherwise it restarts in place, and keeps its pairing. So the mirror still takes the records over after 1 s if no process follows, which a release of the pairing would have lost. It costs nothing.

**Test.** `TestAMirrorThatCannotServeCountsAsNoneAndIsNotYieldedToInARestart` has the decision, and `TestAMirrorWithNoCarrierIsReportedAndTakesOverOnlyToSaveTheRecords` the restart. Its outside case was right three times, with silences of 102 to 145 ms.
