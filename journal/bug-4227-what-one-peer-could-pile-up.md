# Four lists that one UE or gNB could make as long as it liked (4227)

**Found by** a model's reading of the edge and the gateway for the mistake of [4090](bug-4090-many-senders-silenced-an-edge.md). Each was then shown in a rig, and none on real processes.

| list | what it cost | now |
|---|---|---|
| First messages that wait, of up to 64 kB each | Gigabytes of memory and records | Past 4 MB, one of over 1,024 bytes is dropped. |
| Requests that cross Handover Command | Each was sent to the target, ahead of other UEs' handovers | 16 for each handover, of at most 1,024 bytes |
| Setups that a gNB has not answered | The connection's record grew with each, and was coded for each | The last 64 |
| Sessions that an address has had within an hour, at a gateway | Each of its packets was checked against them all | The last 256. An earlier one's packets are refused. |

**Read, and left.** A gNB's reset or loss still ends all its connections in one turn. That took 76 ms for 10,000, with the lanes one after another on a busy processor. Fetches, searches, the entrance, kept downlink and a UE's hosts already had limits.

**Tests.** `TestWhatOneUEOrGNBCanHaveAnEdgeKeepIsBounded` and `TestAnAddressThatHasHadManySessionsCostsLittleAndRepeatsNoPacket`.
