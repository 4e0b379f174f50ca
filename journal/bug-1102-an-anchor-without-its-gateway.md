# Bug 1102: no emergency call passes an anchor that has lost the gateway (open)

**Found by** a model that tried to break the fix of [bug 910](bug-910-an-emergency-call-needed-its-anchor.md).

**How it shows.** A ground core loses its links to the gateway, and no others. Its addresses cannot call the centre, though another ground core reaches both.

**Cause.** A detour is taken, and allowed, only while the anchor is not heard. A plane cannot see an anchor's links to gateways.

**What would mend it.** The anchor could hand such packets to another ground shard, and take the answers back from it. That is a new kind of frame, with its own rule of trust. Not tried.

**Test.** `TestAnEmergencyCallGoesRoundAnAnchorThatHasLostTheGateway`, which is expected to fail.
