# Bugs 4003 and 2546: old packets left after their UEs had gone

**Found by** a model tester of starved edges. Both members were paused for 7 s, and another edge rescued their UEs. The turns that had waited for the mirror then left, and broke `single_owner`, `stale_rejected` and `profile_order` for up to 100 UEs of 100. That fits the untraced part of 2546.

**Fix.**

1. A turn's counted packets expire 250 ms after it began, with a mirror or without. The courier looks before each piece. It gives their labels to the loop before any later Echo Request leaves, so they come off the bill before an answer can prove them.
2. Data that a gNB hands back over 50 ms after the UE's last packet is dropped and written off, as voice was. Data goes by its arrival, so an edge that is only slow to read loses none.
3. Two gNBs of different edges no longer forward directly. No edge would see such a packet again, so [nothing else](late-proof.md#what-is-left-of-2546) could keep it from the UE.

| option for the first | verdict |
|---|---|
| Begin the term again from its own records | Exact with no new code, but it stops a full edge for 200 ms just when that is short of time. |
| Drop the turn's Echo Requests too | Their loss would write off two rounds of every UE. |
| Expire after 60 ms | A full edge's ordinary turn can take 85. |

**Cost.** Late data is lost, and forwarding between edges always takes the crosslink.

**A fault of the first version (4107).** The mirror was told that an expired turn had left, and had the write-off only a turn later. A starved member is often deposed in between, and its successor then billed those packets. A run on crowded processors billed 775 bytes too many, which fits, though it kept no trace. That word now waits until the mirror has the write-off. `TestAPacketThatHasExpiredIsNotBilledThoughItsMemberIsLost` shows it. The same reading found that a successor forgot which UE a closed forwarding tunnel had belonged to. A packet for such a tunnel now takes off what is unproven of every connection that its gNB has just lost.

**Packets that had waited in the socket (4110).** A starved run of `edge-deaths` still broke `single_owner` 7 times and `stale_rejected` 10, by up to 41 ms. The UE that was read had lost its cover, and was rescued while its edge was paused for 1.2 s. That edge then read what had come in the last second, and sent it to the old gNB. An age would have to be near zero, since the rescue can end just before the stall does. So after a stall of 800 ms all downlink that has waited is dropped, unread and unbilled. `TestAnEdgeThatHasStalledForASecondDropsTheDownlinkThatHasWaited` shows it.

**What is left.** A member can be paused between its last look and its system call, and N3 has no fence. That piece then reaches a gNB which the UE has left. The UE does not hear it. An expired packet stays billed if its gNB answers no Echo, or an edge with no mirror is killed before its next turn is saved.

**Tests.** `TestACourierDropsTheLabelledDatagramsOfATurnThatHasExpired`, `TestPacketsThatHaveExpiredComeOffEveryBill` and `TestDataThatReachesTheOldGNBLateIsNeitherHeardNorBilled`.

**Runs.** The outside case was right four times of four. [Starved runs](starved-edges-and-their-bills.md) have their own page.

## A socket dropped billed packets without a word (4111)

Found while tracing [a failed run of 4005's case](bug-4005-answers-died-with-their-turn.md#runs). A socket throws away a batch that it has held for a second, which happens if its process is paused just before the system call. An edge's packets in such a batch stayed billed, unless an Echo Request was lost with them. The courier now treats them as expired. So only a pause of under a second there can still send a late piece. `TestACourierTellsOfTheLabelledDatagramsThatItsSocketHasHeldTooLong` shows it.
