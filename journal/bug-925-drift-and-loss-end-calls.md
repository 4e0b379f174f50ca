# Bug 925: a drifting delay and a little loss ended half the calls

**Found by** a model that tested calls from outside. Feeders with no limit lost 2%, and their delay drifted up by 50 ms. Seven of 12 calls were ended.

**Cause.** Delay that grows by degrees, with loss, is all that a full queue shows. The link then "delivered" 98% of what it was sent, so the shard ended a tenth of its calls, measured 98% of the rest, and went on. In the simulation it ended 21 of 32.
With no loss at all it still ended new calls, and set a limit that refused others.

**Fix.** No measurement of one load can tell the two apart, so [thinning is now a trial](thinning-as-a-trial.md). No call is ended, and no limit is set, unless the queue drains for it.
A queue also counts as full only above 6% of loss, where it was 1%. Without that the trial took up to 12% of the frames, and a thinned call that loses two in a row is silent for 300 ms.

**Cost.** The trial thins the newest calls for about 1.2 s, at most once in 16 s while the link stays as it is. That took about 1.5% of the uplink's frames in 16 simulated seconds.
A link that established calls overfill by under 6% is left to lose those frames.

**Tests.** `TestThinningThatCuresNothingEndsAndLeavesNoLimit`, and `TestADelayThatDriftsEndsNoCall`, which failed all 12 of its runs before.
