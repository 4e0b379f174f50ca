# Bug 1226: a bar that had been lifted dismissed a UE when its plane came back

**Found by** a model that tested the edges from outside.

**How it showed.** Cut a plane and its edge off from the ground for 13 s. Bar five connected UEs meanwhile, and unbar them a second later. When the cut ended all five got Deregistration Request with #7, and stayed off.

**Cause.** The core applies its feed in order, and tells the phone of each profile. A native phone goes on at the next one, but an edge acted at once, and a deregistration is final.

| option | verdict |
|---|---|
| The home drops superseded profiles from a feed | A feed's entries are numbered, and some are on their way. |
| The edge asks the home before it dismisses | A new message, and a bar would not end a UE whose edge cannot reach the home. |
| **A bar must stand for 500 ms** | Chosen. Packets stop at once, and an idle UE is paged at once. |

**What is left.** A feed whose backlog takes over 500 ms between the two entries. And a request that waits in SCTP during a cut of N2 cannot be called back, as in bug 1104.

**Test.** `TestABarThatIsLiftedAtOnceDismissesNobody`.
