# Bug 298: uplink that was open under an old balance is held against a new one

**Found by** a model that read the fix of [283](bug-283-old-losses-hold-the-balance.md).

**How it showed.** A prepaid phone has 1 MB open at a dead phone. Its balance is set, and it is restarted cleanly. 1.1 MB of a new 2 MB was then held, in 2 runs of 2. By the code that lasts 10 minutes.

**Cause.** The figure of open uplink has no credit version. The phone zeroes its own at a new balance (`takeProfile`) and does not report that, so the replica's `unconfirmed` and the home's stay as they were.

**It is open.** A build with `if p.open > 0 { b.reportBy(p, b.now) }` before `takeProfile` zeroes the figure passed the case. That adds a message, so it changes every seed of the simulation, which has not been run with it.

**Test.** None yet.
