# Bug 1813: the audit's data network routed by its first file

**Found by** the audit's `shrinkage`, at seed 73519: the downlink of 8 calls was silent for about 660 ms. The record was not kept.

| try, with 1,100 phones on three processors | longest silence |
|---|---|
| `shrinkage` at that seed | 34 ms |
| The same, with a gateway node stopped ten times in place of once | 442 ms, in the downlink of 8 calls |

**Cause.** The silence began as the nodes of ground-3 stopped, at its removal, and 5.6 s after the last start of a gateway node. Every silent call had an address that ground-3 had once anchored.
For up to a second the gateway nodes still have a file with that core, and find that they have lost it. That withdraws nothing in `baton gateway`, since the core anchors nothing by then.
But the audit's data network looked the anchor up in the file that the run began with, and dropped those packets itself. The product had no part in it.

**Fix.** It goes by each gateway node's own file. The judge is unchanged. Addresses that have moved to a lost core are now withdrawn too, which they were not.

**Test.** `TestARouteIsWithdrawnWithTheCoreThatAnchorsItNow`. `TestAGatewayWithdrawsThePoolsThatALostCoreAnchorsNow` had held the product to the same.

## A wrong guess that was a bug too: 2011

In that schedule a gateway node starts again just as a leader dies, amid a move of anchors. So that was suspected first, and played in the simulation, with a data network that follows the nodes' routes.

| the node starts | runs of 12 with a silence over 100 ms |
|---|---|
| With the file in force, beside a dead ground node or not | 0 and 0 |
| After a move of anchors that it has missed | 0 |
| The same, beside a dead ground node | 3, of 320 ms each |

A node that had yet to catch up told the anchors that it was not ready, but announced its routes. It then sent the downlink to the old anchor, which had closed them. Each poll that is lost costs 250 ms.
It now announces no route until it has caught up, unless it is the only node.

**Cost.** After a start, or an absence of over 2 s, its routes come one poll later. `/readyz` already waited for that.

**Test.** `TestAGatewayThatMissedAMoveOfAnchorsDrawsNoDownlinkUntilItHasCaughtUp`, which printed a silence of 561 ms.
