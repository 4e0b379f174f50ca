# Bug 710: a plane that its beacons overload carries no emergency call

**Open.** In the simulation, a plane has 120 calls, each from a socket of its own and standing for 50, and its processors are slowed until they have four times their work. No call is then clear, nor is any of three emergency calls.

**What is known.** One replica dropped 9,839 packets as late and only 1,239 by rank. It sent 40,048 radio records, of which 4,495 were packets. So shedding leaves it too much that is never shed, most likely the beacons for refused callers, who go on listening. They were not measured apart.
Letting an emergency packet wait 300 ms, and not 150, cured the same test at 2.5 times, and did not help here.

**What a fix needs.** The queue is the socket's, and is read in order. So either the beacons must slow down for phones that have no place, or emergencies need a socket of their own. Phones behind an edge share their beacons.

**Test.** `TestAnEmergencyCallGetsThroughAPlaneThatItsBeaconsOverload`, which is expected to fail.
