# An emergency call at a starved edge fell silent as a replica came back (3386)

**Found by** `starved-edge` with a leader's death, seed 6455: [a silence of 332 ms](short-queues-at-a-full-edge.md#the-proof-on-new-seeds). A model reader of the design found the cause in the code.

**Cause.** A pressed edge gives each call one replica, emergencies too. That was always the one that the call's address names among those that are up. So when a dead replica came back, all its calls returned to it at once, before it had its leases.

**Fix.** An emergency call keeps both legs at a pressed edge. Any other stays on its one replica while that is up, and spreads out again when the pressure ends, in the order of the addresses.

**Cost.** While an edge stays pressed, a replica that has come back gets only its new calls.

**Test.** `TestAPressedBeamsCallStaysOnItsReplicaAndAnEmergencyKeepsTwo`.
