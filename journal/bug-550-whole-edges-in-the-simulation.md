# Bugs 550 to 558: what whole edges in the simulation found

The simulation had run only an edge's proxy, under a model of the rest. The edge's own tests had two edges, sound nodes and no cuts. `TestWholeEdgeSeeds` runs the product's NAS, NGAP and GTP-U
against `verify/nr`, among all the other faults. A seed costs 0.4 s of a processor, no more than before: the nodes are most of it.

| bug | seeds | what happened | cause | now |
|---|---|---|---|---|
| 550 | 1 of 1,500 | 17 packets went unbilled after an edge's restart. | A profile that came with a core's first answer took no new checkpoint. The next process began the new balance's count again. | Every change of profile takes one. |
| 551 | The lab, 1 of 3,162 handovers | A UE with little credit lost its session when its source was cut off. | Its target may not go on without the last state, and the UE had been sent there all the same. It was a stated limit. | The target confirms the last state first, for such UEs only. |
| 552 | About 1 in 200 | Two edges sealed under one NAS COUNT, or a UE was told to register again. | The proxy took a last state and its cancel in one turn. The edge then acted on the first event, which was no longer true. | `Commit` says whether it did. |
| 553 | 22 of 300 | A UE dropped a Registration Reject, and waited out its timer. | It was sent plain behind Security Mode Command. | It is protected. |
| 554 | 3 of 1,500 | A UE was stuck at its gNB after a restart, or was told to register again though an edge had it. | The new process used the last one's NGAP IDs again. One silent round ended a search, though the holder had claimed the UE before. | IDs begin at random. A claim counts for every round, and all must deny twice. |

For 551 the source could instead have kept to half of the credit from its snapshot on. That costs no gap, but the other half would stay held for as long as the source was cut off.

A rescue also gave the session up whenever the profile had changed since the checkpoint. Only a new prepaid balance calls for that, so the home now says when the balance was set.

**The checker's own mistakes** were as many: a UE that stayed "between gNBs" after a failed handover, an idle UE that kept its address after a bar that it had not heard of, and a gNB with no timer for a handover.

**Bug 556** came from the lab, since the simulation excuses a UE whose holder is out of reach. An edge whose own core was dead heard no other edge for 3 s, and told 8 to 19 of 800 UEs to register again, which it could not do for them.
It now only releases them. `TestAnEdgeThatIsCutOffTellsNoStrangerToGiveUpItsSession`.

## 20,000 more seeds

Seeds 10,000 to 29,999 then gave 18 failures. None used a NAS COUNT twice or doubled a packet.

| seeds | what happened | outcome |
|---|---|---|
| 1 | **Bug 557.** A prepaid sender overspent by 520 bytes. A source that had thawed told it that some packets were lost, and the target then delivered them. | A source answers no CLOSE while its UE is lent. `TestASourceThatHasThawedCallsNoPacketLostThatItsTargetMayTake` |
| 15 | A UE had to register again. Of the nine that were read, six had little credit and seem to have been lent to a target that never answered. Two had begun a registration of their own, and one had left in the middle of a rescue. | All three are limits. The check excuses the first two. |
| 1 | **Bug 558.** A UE could never leave the edge that had rescued it. That had asked for two secrets and woken the first, and the home refused every other edge an epoch below the second. | The home goes by the first. `TestARescuerThatWakesTheFirstOfTwoSecretsCanHandItsUEOn` |
| 1 | A short bill, after the sender's edge had lost its machine | The check had booked the packets to the edge that the UE was at when it queued them. |

The 20,000 were not played again after those changes.

The first of those limits could go. The home knows when a target's core has dropped a grant that it never woke. If it said so, the source could go on from its own books, whatever the credit.
