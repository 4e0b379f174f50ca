# Bug 1484: an overtaken path switch left a UE unreachable

**Found by** `TestGNBSeeds`: seed 106782 at 2e3075e0, the only one of 20,000 that failed.

**How it showed.** A UE went by Xn to a gNB whose N2 was cut, and back 70 ms later. The first Path Switch Request came after the second. The edge switched to the gNB that the UE had left, and forgot the connection when that denied it. The UE stayed connected at the other, where it heard no page.

**Cause.** The request names no source and has no number, so the edge cannot put two in order. After a switch it took the source to have let go.

| option | verdict |
|---|---|
| Refuse a request from the gNB that the connection is on already | It misses three gNBs in a row. |
| Release at the source after every switch | One more message, and mostly an Error Indication, for each handover |
| **Release there if the connection ends before its UE has been heard through the target** | Chosen |

**Cost.** A needless release for a UE that is silent from an Xn handover until it goes idle.

**Test.** `TestAUEIsReachedAfterAPathSwitchThatALaterOneHasOvertaken`, in which no packet reached the UE.
