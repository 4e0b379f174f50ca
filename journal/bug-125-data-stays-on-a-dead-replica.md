# Bug 125: data stayed on a dead replica

**Found by** a model testing release 0.4 from outside; which part it had was not recorded.

**How it showed.** A phone sent a marked and a plain packet together, five times a second. When its replica died it had no data for the whole outage.

**Cause.** Data takes only leg 0, and an answer by the other leg cleared the probe.

**Fix.** A phone expects its word from leg 0 itself. That came with the rewriting in [beacons.md](beacons.md). Neither its cost nor any failed try was recorded.

**Test.** `TestDataBesideOccasionalVoiceLeavesADeadReplica`.
