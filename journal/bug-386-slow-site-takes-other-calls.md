# Bug 386: a slow site takes other sites' calls (open)

**Found by** a model that tried to break bug 374's fix. It shows at 4eaf321 too.

**How it showed.** Every link out of one site took 400 or 600 ms longer. Twice that delay later, calls at the healthy site's gateway node were silent for as long as the delay, and lost no frame. It showed in 4 of 6 trials on real processes, and in 1 of 12 plays of the simulation.

**Cause,** by reading and by the timing. The slow site's anchor replica has its own gateway node near, and takes the other for silent. It refers the frames that were on their way to it, and the phone obeys that late invitation though its own node serves it.

**Fix.** None was tried. It was found after the last change to the protocol that could still be tested. The phone could pass over an invitation for a silent node while that node's acknowledgements keep coming.

**Cost.** None yet.

**Test.** `TestASlowSiteLeavesTheCallsOfAnotherSitesGatewayAlone` is expected to fail.
