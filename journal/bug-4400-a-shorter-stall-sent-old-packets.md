# Bug 4400: a stall of under 800 ms sent old packets after a rescue

**Found by** a model that played `standard-pilot` with 12,000 UEs until it collapsed: each edge's member lost 85% of its time, in pauses of 100 to 600 ms. Six UEs broke `single_owner` and `stale_rejected`, all in one instant. The bills were exact.

**What happened,** from the two histories that a model developer of bills read:

| time, s | |
|---|---|
| 24.00 | The UE loses its cover, unmoved, and asks another edge for service. Its old gNB keeps its context. |
| 27.08 | A packet for it is sent. Its old edge is paused, and so out of the mesh's reach. |
| 27.38 | The other edge rescues it, and has the next epoch 15 ms later. |
| 27.71 | The old edge wakes, reads the packet before the rescuer's word, and sends it to the old gNB. |

So "the phone accepted" is the lab's word for a gNB that took the packet. The UE had been elsewhere for 3.7 s, and did not hear it.

**Cause.** [4110](bug-4003-old-packets-left-after-a-rescue.md) dropped what had waited through a stall of 800 ms, as if a rescue needed a second of silence. The mesh gives an edge up after about 110 ms.

| option | verdict |
|---|---|
| **Drop what has waited through a stall of 300 ms** | Chosen. No call survives such a stall, so none is the worse for it. |
| Through any stall of 110 ms | A call that pauses would lose the one frame that keeps it. |
| Hold a UE's downlink once another edge has asked for it | The question waits behind thousands of others in a collapse, and in a short stall it comes after the packet. Only reasoned. |

**Cost.** Data that has waited through a stall of 300 to 800 ms is lost and unbilled, where it was late.

**Left.** A shorter stall can still do it, as a turn that waits can: that is 2546. A rescue cannot wait for the old edge's word, since that edge may be dead.

**Test.** `TestAnEdgeThatHasStalledForTooLongForACallDropsTheDownlinkThatHasWaited`.

## The same run's `atomic_handover`

Ten idle UEs were unserved for 12 to 15 s "although their owner covered them". The two that were read were among the run's 11,381 stranded UEs, and differ in one thing. Two seconds before the storm their starved edge had taken its core for silent, and fled to the other core. So their owner was the core that covered them, while their edge was the one that had set. They waited for a starved edge as the others did, which is 89 and 1511.
