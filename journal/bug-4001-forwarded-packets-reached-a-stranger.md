# Bugs 4001, 4004 and 4021: forwarded packets went astray

**Found by** model testers: of standard UEs (4001), of starved edges (4004), and in the edge's rig (4021).

| bug | how it showed | cause |
|---|---|---|
| 4001 | An Xn handover followed an N2 handover by 100 ms. Five forwarded packets went into a stranger's tunnel, and were billed to their owner. | The target sent the second gNB's TEID to the third gNB's address. |
| 4004 | A target's takeover billed 6 to 58 kB that never arrived. | What it had sent on a forwarding tunnel was in no record, so a refusal brought no second send. |
| 4021 | A repeated Error Indication delivered a packet twice. | Each indication stood for one more packet. |

**Fix.** The target remembers nothing, and uses the ordinary tunnel of the gNB that has the UE now. A forwarding tunnel gets only end markers and numbered packets, and only at the address that it came with. From level 7 the packet is also [counted where it is sent](packets-that-are-handed-back.md), which has the options and the cost.

**Tests.** `TestForwardedPacketsFollowTheirUEThroughAnXnHandover`, `TestNobodyPaysForAForwardedPacketThatItsTargetLoses` and `TestARepeatedErrorIndicationDoublesNoForwardedPacket`. `TestACallOutlivesAKillOfEitherEdgeInMidHandover` no longer allows a bill for ten lost packets. The lab, the rig and the test of a pair on a link now take a forwarded packet for delivered only when it arrives.

**Runs.** The outside cases of 4001 and 4004 were right four times of four.
