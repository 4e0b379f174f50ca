# A quiet UE's release ended a stranger's call (4050)

**Found by** a model tester of standard UEs. A UE made an Xn handover, and sent nothing at the target. The source gave its RAN UE NGAP ID to a caller. When the first UE was released, the edge also released it at the source, under its old pair of IDs, and that gNB ended the call.

**Cause.** The edge checked that nobody had that RAN ID, but only in the UE's own lane. Reading every use of a gNB's connections found three more gaps: two lanes could be given one ID in one turn, a successor restored a connection whose ID another lane had been given meanwhile, and a first message that waited had no claim to its ID ([4051](bug-4051-a-request-outlived-its-ran-id.md)).

**Fix.** The source is sent an NG Reset that names only the AMF's ID, which no edge uses twice. `edge/ranids.go` has the one rule for the rest: the latest claim to an ID ends all earlier ones, in every lane, queue and record.

**Other ways.** Checking all lanes leaves the race with a first message that is still on its way, and a gNB that gives out its lowest free ID would meet that often. The test has that story. A UE Context Release Command with only the AMF's ID has no race, but by PacketRusher's source, several of its versions would crash on that.

**Cost.** An edge now sends NG Reset, in this one case. A gNB that ignores it keeps such a UE until its own timers end it. In a burst of new connections each is announced to every lane that has one in that turn.

**Test.** `TestARANIDGoesWithItsConnection`. Its outside case was right three times in a row.
