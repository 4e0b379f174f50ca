# Bug 4383: a busy source dropped a frame that its gNB had handed back in time

**Found by** a model developer of the nodes, among the drops of `standard-disaster` with 7,000 UEs on 16 processors.

**How it showed.** Of 1,343 silences over 300 ms, 138 were of the downlink, near a handover, with a frame missing. In the mildest the target had committed after 46 ms. Not all 138 have this cause: that edge was thinning its calls too.

**Cause, by reading, and shown in the rig.** A command follows a frame closely, so a busy edge's command often overtakes one. The gNB hands that back. The source dropped it unless it *read* it within 50 ms of counting it, though data went by when it had *come*. A steady call has another frame by then. One in a pause is silent for 320 ms.

**Fix.** A frame goes by its arrival too, for up to 200 ms in the socket. The rule that fences a late packet is as it was.

**Test.** `TestAFrameThatIsHandedBackToABusyEdgeFollowsItsUE`.

**Not mended.** A source that has frozen sends its UE's last uplink on as a message, behind a storm's others. That was missing in 176 of those silences. But their commits came 80 to 220 ms after the UE had left, so most would have dropped in any case.
