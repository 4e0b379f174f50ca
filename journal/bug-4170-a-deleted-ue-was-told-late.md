# Bugs 4170 and 4172: a UE whose session had ended was paged late, or never

**Found by** a model that looked for the cause of 3192. That seed passes on 2c4c6f60 itself, and its branch is lost. Both bugs fit its story, in which a subscriber was deleted and provisioned again just after a failed Xn handover. Neither is shown to be its cause.

**4170.** The Deregistration Request went to the gNB that the UE had left, which then released the connection. The search that followed began with a wait of 8 s, as for a UE that has just missed four pages. A sweep in the rig told the UE after 9 s, for any deletion in the second after the handover. The search for a UE that has had no page now begins after 500 ms.

**4172.** An edge does not page an ended session's UE if some edge has a later session of that subscriber. It compared the IDs of two homes, which have no order. So a stale UE from before a deletion could stop the search for good. Only one home's IDs are compared now.

**Cost.** A few more pages in both cases.

**Tests.** `TestAUEThatIsDeletedInAFailedXnHandoverIsSoonTold` and `TestASessionOfAnotherHomeIsNoSuccessor`.

## A UE that leaves a served connection unannounced

That was noted beside 2917: such a UE was out of reach for 41 s, with no fault. Its gNB goes on taking its packets, GTP-U acknowledges none, and nothing on N2 changes. So the edge has the same input as for a UE that hears them all and says nothing. To page or probe every such UE would wake each listener. Only the gNB's inactivity timer, or the UE's next message, can end it.
