# One dead gNB's pages dropped the calls at 255 others (4226)

**Found by** a model tester of clients and connectors. A gNB with 2,000 UEs died at an edge with 256 gNBs, and the calls at another were silent for over a second.

**Cause.** A UE whose gNB is not known is paged at every gNB. That was done in the turn that brought its packet, or with 63 other timers, and nothing counted the messages: 512,000 for each try.

**Fix.** A turn sends about 256 such messages by the way. Further pages wait in a queue, for the room that first messages leave, and cost that room by the number of gNBs. Pages for a bar have a queue of their own, and room in every turn. A UE's next try waits until its last has been sent.

**A first try was too slow.** It sent one such page in each lane's turn, so each gNB's SCTP packet carried one or two. 3,000 UEs that were each sent a packet then took 11 to 13 s to reach, and up to 189 packets were dropped. With eight pages a turn it is 3.6 and 4.0 s, against 3.1 with no pacing.

**Runs.** The tester's first script now has a longest silence of 45 ms, and had 39 with the first try.

**Cost.** The messages are as many as before, so a larger crowd's packets may be dropped before it is reached. To learn which gNB has which cell would save most of them, and was not built.

**Test.** `TestPagesForADeadGNBsUEsFillNoTurn`.
