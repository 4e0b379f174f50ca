# Bug 199: a call was sent first to a dead radio

**Found by** a model trying the manual's own caveats.

**How it showed.** With a retune of 100 ms and no idle phone to scout, 3 or 4 of 20 calls dropped at a target whose radio was dead. The test had been cut to 50 ms.

**Cause.** With no scout, one call's move was the trial, and there and back takes two retunes: see [scouts](scouts.md).

**Fix.** Beacons mended it: a call does not ask for a target whose beacons are missing. The test has its 100 ms again.

**Test.** `TestCallThatGoesFirstComesBackFromADeadRadio`.
