# Bug 513: the lab took voice that had lost its mark for doubled data

**How it showed.** A run of standard UEs over lossy crosslinks reported 191 packets delivered twice, and 16,808 bytes billed and not delivered.

**Guessed wrong:** that a target edge had both sent its kept uplink and returned it. But the copies were counted as data, and 16,808 is 191 voice frames of 88 bytes.

**Cause.** A commit that waited 3 s let its kept frames go at once. That is over the allowance for voice, so some went as data, and the gateway cleared their mark, as it should.
The lab told voice from data by that mark. It looked up a frame's number among its data packets, found it taken, and did not count the bytes as delivered. It could as well have taken a lost data packet for arrived.

**Fix.** The lab goes by the port. A frame without its mark is delivered, and counts as late, so a core that carried every call as data would still fail.

**Test.** `TestAFrameThatHasLostItsMarkIsDeliveredOnceAndNotHeard`.
