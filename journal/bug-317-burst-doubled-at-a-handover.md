# Bug 317: a burst that met a handover was delivered twice, and billed twice

**Found by** a model that checked a record of clients' packets. One run doubled 273 packets, and billed 24,024 bytes too many.

**How it showed.** A call sent more voice at once than its window's 192 numbers, and changed cores just then. One leg was slower than the other between anchor and gateway. No node failed.

**Cause.** A receiver starts a window anew if a later epoch's packet is too old for it, since only a lying former owner could have moved it so far. It noted the later epoch on any packet, and raised its fence only on one that it took.
The new epoch's repeats were all copies. So the slow leg's burst, under the old epoch, passed the fence, was taken for that proof, and emptied the window.

**Fix.** The packet that empties a window must itself bear a later epoch than any that has moved it (`flow.Inbound.Judge`). Gateways, phones and serving replicas share that code.

**Not chosen:** raising the fence on a copy. The old epoch's last packets on a slow leg would then be lost, where now they are delivered.

**Cost.** None.

**Tests.** `TestASlowLegsCopyOfABurstIsNotTakenAfterAHandover`. `TestALaterEpochUndoesALeapInEachClassOnce` holds the defence against the liar.
