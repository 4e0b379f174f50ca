# Bug 99: calls died with their core beside an empty plane

**Found by** a model testing release 0.4 from outside; which part it had was not recorded.

**How it showed.** A source died beside a plane that had no session, and 100 of 100 calls dropped. Under slow phones, 89 did.

**Cause.** A plane asked for its first lease only when a phone came. Slow phones also left too late for their retune.

**Fix.** An empty plane keeps its leases, and calls leave by beacons. See [beacons.md](beacons.md) for their cost together, and a fault that the leases caused.

**Left.** `unforeseen-death` still dropped 12 calls in one run of five on 8 processors.

**Test.** `TestCallOutlivesItsCoreAsAWindowOpensOntoAnEmptyPlane`, `TestCallOutlivesItsCoreUnderASlowPhone`.
