# One dead gNB's pages dropped the calls at 255 others (4226)

**Found by** a model tester of clients and connectors. A gNB with 2,000 UEs died at an edge with 256 gNBs, and the calls at another were silent for over a second.

**Cause.** A UE whose gNB is not known is paged at every gNB. That was done in the turn that brought its packet, or with 63 other timers, and nothing counted the messages: 512,000 for each try.

**Fix.** A turn sends about 256 such messages by the way. Further pages wait in a queue, for the room that first messages leave, and cost that room by the number of gNBs. Pages for a bar have a queue of their own, and room in every turn. A UE's next try waits until its last has been sent.

**Cost.** The messages are as many as before, so such a crowd is reached later, and its packets may have been dropped by then. To learn which gNB has which cell would save most of them, and was not built.

**Test.** `TestPagesForADeadGNBsUEsFillNoTurn`.
