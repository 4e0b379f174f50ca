# Bug 1283: a gNB's first packets went unbilled, with no fault

**Found by** a model that ran PacketRusher and UERANSIM, unmodified. [Bug 892's second fix](bug-892-a-one-way-cut-of-n3-was-billed.md) caused it.

**How it showed.** Over eight handovers of PacketRusher between two gNBs, 200 of 5,600 bytes of downlink were not billed. And a sound UERANSIM logged "TEID not found".

**Cause.** A round was written off if the request before it had had no answer, however long ago. That is one ping for each gNB that does not answer until it has a tunnel. The empty G-PDU followed any 100 ms with no answer, also if nothing had been asked.

**Fix.** A round whose last request is unanswered begins with a new one. The G-PDU goes only to a gNB that is sent downlink and has not answered Echo, or whose path has been down for half a second.

**Test.** `TestAGNBThatOpensItsSocketLateIsBilledForAllAndSentNoEmptyPacket`.
