# Bug 100: a call's two ends retuned one after the other

**Found by** a model testing release 0.4 from outside; which part it had was not recorded.

**How it showed.** With no fault, 26 of 200 calls between slow phones dropped. Separately, a target that had just restarted lost 109 frames when another node died.

**Cause.** The ends' turns in a short window were too close, so their silences joined. The second was probably a restarted replica's doubt of its grants.

**Fix.** The second end goes 1.4 s behind, and a proof of the radio lasts 300 ms. A phone repeats its arrival to a restarted replica. See [beacons.md](beacons.md) for the tries that left 11 to 15 drops. Its cost was not recorded.

**Test.** `scenarios/parted-calls-retune-twice.yaml` and `target-restarted-then-killed.yaml`. `TestEndsOfACallThatMeetAgainInAShortWindowDoNotRetuneInARow` and `TestCallsArriveWholeAtARestartedReplicaAsAnotherDies` also passed on the old code, so no Go test shows the bug.
