# Bug 910: an attached phone could not call the centre while its anchor was away

**Found by** a model that tested emergency calls from outside.

**How it showed.** A phone's home and address were at a ground core that was cut off. Its plane still had its lease, and reached another ground core and the gateway. The centre got none of its packets.

**Cause.** Every packet passes its address's anchor, which alone has the route and can check the epoch.

| option | verdict |
|---|---|
| A new session, on another address | That needs the home, which is usually the same core. |
| A second anchor for every session | It doubles every route's feed and log entry, for a rare call. |
| From the plane straight to the gateway | Planes have no link to gateways, nor the logic that picks a node. |
| **Through another ground shard, which learns the route from the uplink** | Chosen. It needs no log and no new epoch, and uses the anchor's code for gateways and downlink. |

**The fix.** A serving replica that hears no replica of the anchor sends emergency packets, and the notes about them, to the first ground shard that it hears. It sends them as Outbound frames, which name their session in full. Earlier releases drop those, so it needs level 5. The gateway keeps one window for both ways, so no packet is delivered twice when the anchor returns.

**A failed try.** At first a gateway took a detour only if it had lost the anchor itself. In the simulation a ground core that is cut off from all other cores still reaches the gateways, and no packet passed. That check is now the other ground shard's. A gateway answers by the way that the call last came, and the shard tells every gateway node of a detour once a second, since the downlink may enter at any.

**Cost.** Nobody checks a detour's origin. While a ground core is away, a dishonest plane can call the centre from its addresses, and push a flow's window ahead, as a former owner can. The phone's next epoch mends that. It can bill nobody, close no flow and raise no fence. [Bug 1146](bug-1146-a-plane-takes-over-a-detour.md) showed that this was worse than thought, and its fix has the origin proved.

**What is left.** The centre cannot be the first to speak while the anchor is away. A gateway node with a peer withdraws the route to the lost core's pools, and has it again only while a call's uplink passes it.

**Tests.** `TestAnEmergencyCallGoesRoundAnAnchorThatHasGone`, all of whose nine runs failed before. `TestADetourCarriesOnlyEmergencyPacketsOfTheLatestEpoch` and `TestAPlaneCannotGoRoundAnAnchorThatLivesOrForAnythingButAnEmergency`.
