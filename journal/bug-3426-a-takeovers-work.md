# Bugs 3426, 4042 and 4043: a takeover's work had no bound

**Found by** a model reader of the design, who showed the last two in the edge's rig.

| bug | how it showed | fix |
|---|---|---|
| 3426 | A write-off of inherited rounds restored every UE first, for 400 ms at a full edge. | The gNB's record lists the last eight spans that were written off, and each UE's bytes come off as it is restored. |
| 4042 | One Error Indication read every connection's record once for each gNB: 1.1 s with 256. | The first pass sorts the connections by gNB, and an indication reads only its own gNB's, once. |
| 4043 | Each unsent packet read and wrote its UE's whole list: 1.1 s for 4,500. | They are gathered, and each list is written once. |

One span from the first lost round to the last would have been simpler. But a UE's books can still name a round between them that was proven and reported, and a count must never fall.

**Tests.** They count work, and not time: `TestAWriteOffAfterATakeoverRestoresNobody`, `TestErrorIndicationsAfterATakeoverReadEachConnectionOnce` and `TestATakeoverHandlesEachUnsentPacketOnce`.
