# Bug 905: a handover straight back lost downlink

**Found by** a model that tested the edges from outside.

**How it showed.** In 30 round trips, 44 of 4,107 packets were sent to no gNB.

**Cause.** A source passes on the downlink that its core brings until the anchor has turned. An edge has one phone for a session, so the request to come back retired the one that was doing that.

**Fix.** That request waits until 250 ms after the UE left. The UE is served at the other edge meanwhile.

**Failed tries.** Waiting after every departure delayed idle UEs that are fetched back, and have no service until then. So did waiting only if a packet had been passed on. Now the edge says which departures are of connected UEs.

**Cost.** Such a handover takes up to 250 ms longer to prepare. Downlink that is later than that is still lost.

**Test.** `TestAnEdgeAndItsCoreComeToAgree`.
