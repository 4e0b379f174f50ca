# Bug 386: a slow site takes other sites' calls

**Found by** a model that tried to break bug 374's fix. It shows at 4eaf321 too.

**How it showed.** Every link out of one site took 400 or 600 ms longer. Twice that delay later, calls at the healthy site's gateway node were silent for as long as the delay, and lost no frame. It showed in 4 of 6 trials on real processes, and in 1 of 12 plays of the simulation.

**Cause,** by reading and by the timing. The slow site's anchor replica has its own gateway node near, and takes the other for silent. It refers the frames that were on their way to it, and the phone obeys that late invitation though its own node serves it.

**Fix.** A phone passes over an invitation that calls its node silent if the frame that it names is old, and no frame since has waited over 100 ms for that node's Ack (`phone/belated.go`). If the node has failed after all, the next frames bring more invitations.

| way | why not |
|---|---|
| Pass it over whenever Acks still come | When a node dies, its last Ack is about as old as the first invitation. Calls would leave it up to 100 ms later. |
| Call a frame old after 15 more | That is 300 ms only for frames of 20 ms. |
| Look the frame up among those kept for repeats | A steady call keeps 130 ms of them, which an ordinary invitation from a satellite outlasts. |

So the phone notes its frame's number every 125 ms, and keeps three. A frame up to the oldest is over 250 ms old, and every frame of over 375 ms is found, at any rate.

**Cost.** 32 bytes for each phone with traffic. No message changes.

**Test.** `TestASlowSiteLeavesTheCallsOfAnotherSitesGatewayAlone`, with frames of 10 and of 20 ms. Without the fix one seed in 12 of each has a silence of 610 to 620 ms. Frames of 60 ms passed with and without it, so they are not played.
