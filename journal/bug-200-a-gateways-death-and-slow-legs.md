# Bug 200: a gateway node's death drops a call whose legs are both slow

**Found by** a model trying the manual's own caveats.

**How it showed.** One serving replica was 80 ms further from the phones, and one site 50 ms further from the gateways. At a gateway node's death, 8 of 150 calls dropped.

**Cause.** The call is silent for the anchor's verdict, the invitation's way down, and the next frame's way up. A call with the slow radio on one leg and the slow site on the other had no quick way in either direction.

**First try.** An anchor replica sent an invitation to a call down both legs, so that it could cross from the quick site to the quick radio. That seemed to leave 342 ms, and was given up. Two things were wrong.
The serving replica took the crossing copy for data of leg 0, and passed it back to the slow replica. And the test walked the frames in the order of their sending, so one that was sent again late hid those that had arrived before it.

**Fix.** The same, with the crossing copy as one of leg 1, by the direct route. Nothing but a note is copied. The longest silence in the simulation, over 30 seeds:

| the slow radio is on | before | after |
|---|---|---|
| Leg 0 | 258 ms | 192 ms |
| Leg 1 | 225 ms | 128 ms |

The case with real processes dropped no call in one run before the fix (266 ms), so the drops need a late verdict as well.

**Cost.** One more note on a feeder for each copy that is turned away, until the phone has moved.

| not built | why |
|---|---|
| The anchor stamps a turned-away frame for the next node | The node may only have stalled, and have the other leg's copy. That doubles a packet. |
| The anchor invites the phone itself, with a stamp that it has overheard | It saves one round trip to the gateway, 20 ms at the quick site. |
| Voice crosses legs on the way up too | It doubles every call's load on the feeders, all the time. |

**Tests.** `TestOnlyAnInvitationToACallTakesBothLegsDown`, and `TestAGatewaysDeathDropsNoCallWhoseLegsAreBothSlow`, whose bound is now 230 ms.
