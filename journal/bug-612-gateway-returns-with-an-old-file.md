# Bug 612: a gateway node came back ready, without a new pool

**Found by** a model that [compared `layout.pml` with the code](review-of-growth-and-gossip.md). The model waits for every gateway before a pool opens. `baton apply` waited only for those that a ground node hears.

**Cause.** A gateway node was not ready until it had caught up *once*. After a cut or a pause it was ready at once, and dropped the new pool's packets until it had pulled the file.

| option | verdict |
|---|---|
| `apply` waits for every gateway node | A dead one would keep addresses closed just when they have run out. |
| A node is ready only while its polls are answered | A true lease. But polls use the bulk lane, so a full link would take a sound node out of service. |
| A node turns unready when it sees an unknown address | It has dropped that packet by then, and sees no downlink for a pool that it does not route. |
| **A node that has been away for 2 s must catch up again** | Chosen. Away means paused, or with no usable ground node. `apply` waits 4 s for a node that nobody hears: one that returns sooner has polled by then. |

The rule moved from the process into `gateway.Gateway`, so the simulation now runs it.

**A wrong guess.** The first test timed packets that were sent every 50 ms after the cut had healed, and passed without the fix: none waited 200 ms. So the harm is less than the second that was feared. The test now also looks at the moment when an anchor would first use the node.

**What is left.** A node that hears the ground, and is not heard by it, counts as away only once the mesh calls those links unusable. That was only read: with just its outward links cut, three seeds lost no packet (`TestAGatewayThatWasNotHeardIsGivenNoneOfANewPoolsPackets`).

**Test.** `TestAGatewayThatMissedANewPoolIsGivenNoneOfItsPackets`. Two of its three seeds fail without the fix.
