# Bug 1423: an RP-ACK that an edge took during a feeder cut never reached the home

**Found by** a model that tested the clients and connectors from outside.

**How it showed.** A UE acknowledged an SMS just after its plane was cut off for 20 s. Switched off and on 3 s after the cut, it got the SMS again. Left on, with a validity of 25 s, its text was reported as `expired`.

**Cause.** The core told the home once, into the cut. Only the home's next delivery asked again, up to 32 s later.

**Fix.** The core's replica keeps each acknowledgement for 3 s. If it loses the home meanwhile, it sends it again when that is back. [A prompt delivery](bug-1424-no-delivery-as-a-cut-ends.md) alone would miss a UE that was switched off during the cut.

**Runs.** Both forms of its case were right three times on real processes, and in the control.

**Cost.** Memory for 3 s of acknowledgements, and at most 65,536 for a home. They die with the replica, and then count as lost.

**Test.** `TestAnRPACKInACutReachesTheHomeAsTheCutEnds`. Without the fix it printed "not within 3s: the letters arrive".

**Still open.** If the replica dies, a text that the UE has can be reported as `expired`. `TestAnRPACKInACutOutlivesItsReplica` plays that death as a cut that never ends.
