# Bug 465: a phone's new stamp never reached a gateway

**Found by** the simulation with edges, in 1 seed of 1,000: a UE had uplink and no downlink, for good.

**Cause.** A phone that has forgotten a flow refuses its packets, and tells the sender its new stamp in a note. It does not know which gateway node sent them, so the note names none. The anchor took every such note for a request for a gateway, and passed on an Ask in its place.

A phone forgets only a flow that has been quiet for 10 s, and a gateway asks again after 5 s of quiet, so phones did not meet this. A UE's new edge may forget a flow in mid-call.

**Fix.** The anchor passes that note to every node of the route.

**Test.** `TestACallSurvivesTheLossOfItsSourcesLastState`, whose downlink comes in by either of two gateway nodes.
