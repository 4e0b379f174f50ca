# Bug 1102: no emergency call passed an anchor that had lost the gateway

**Found by** a model that tried to break the fix of [bug 910](bug-910-an-emergency-call-needed-its-anchor.md).

**How it showed.** A ground core lost its links to the gateway, and no others. Its addresses could not call the centre, though another ground core reached both.

**Cause.** A detour was taken, and allowed, only while the anchor was not heard. A plane cannot see an anchor's links to gateways.

| option | verdict |
|---|---|
| The anchor tells the planes, which take the detour | A new message, and the call loses the anchor's fence and its handovers. |
| The mesh relays to gateways through other cores | All of a core's traffic would then cross a link that nobody has sized for it. |
| **The anchor passes emergency packets to another ground shard** | Chosen. Ground cores trust one another, so that needs no proof and no state. |

**The fix.** A ground replica with no usable gateway for an emergency packet sends it to the lowest other ground shard that it hears. That one does the same, but only upwards, so no packet loops, whatever layouts they go by. A shard that gets the centre's packet for another's address hands it to the anchor. So the centre can also be the first to speak. `spec/detours.pml` has both ways.

**Cost.** A hop between ground shards for each that has lost the gateway. The first packets are lost while a link between two of them opens.

**Tests.** `TestAnEmergencyCallGoesRoundAnAnchorThatHasLostTheGateway`, `TestAnEmergencyCallPassesAnAnchorThatHasLostTheGateways` and `TestAGroundShardThatHasLostTheGatewayPassesAnEmergencyOn`. The finder's case, on real processes, was right three times of three.
