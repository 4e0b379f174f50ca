# Bug 200: a gateway node's death drops a call whose legs are both slow

**Found by** a model trying the manual's own caveats. It is still open.

**How it showed.** One serving replica was 80 ms further from the phones, and one site 50 ms further from the gateways. At a gateway node's death, 8 of 150 calls dropped.

**Cause.** The call is silent for the anchor's verdict, the invitation's way down, and the next frame's way up. A call with the slow radio on one leg and the slow site on the other had no quick way in either direction.

**Tried.** An anchor replica sent an invitation to a call down both legs, so that it could cross from the quick site to the quick radio. In the simulation, two such calls went from 297 and 341 ms of silence to 212 and 292.
But other seeds still reached 342 ms: frames going up keep to their legs, so each meets one of the two delays. The change is not in the code.

| not built | why |
|---|---|
| The anchor stamps a turned-away frame for the next node | The node may only have stalled, and have the other leg's copy. That doubles a packet. |
| The anchor invites the phone itself, with a stamp that it has overheard | It saves one round trip to the gateway, 20 ms at the quick site. |
| Voice crosses legs on the way up too | It doubles every call's load on the feeders, all the time. |

**Test.** `TestAGatewaysDeathDropsNoCallWhoseLegsAreBothSlow` shows it.
