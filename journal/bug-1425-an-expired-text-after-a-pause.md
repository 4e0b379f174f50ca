# Bug 1425: a text that was reported as expired arrived after a pause

**Found by** a model that tested the clients and connectors from outside.

**How it showed.** An edge, a plane's node or a `baton phone` was stopped for 9 to 20 s while a text's validity ended. Its sender read `expired`. When the process went on, the receiver got the text.

**Cause.** The delivery had waited in the process's socket. The fix of [bug 874](bug-874-expired-text-delivered.md) counted its lease from when it was read.

**Fix.** A phone and an edge count the lease from the datagram's arrival at the machine. A core drops a delivery that has waited a second.

**Runs.** All three forms of its case were right three times on real processes, and in the control.

**Cost.** A core that is a second behind delivers no texts until it has caught up.

**Tests.** `TestADeliverysLeaseRunsWhileItWaitsInTheSocket`, which without the fix printed "after 3s it is taken: true", and `TestACorePassesOnNoDeliveryThatHasWaitedOutAPause`, which printed "after 2s it passes on 1". A simulated pause of a plane passed without the fix too, and was not kept.
