# Bug 198: a gateway node that was cut off kept drawing the downlink

**Found by** a model trying the manual's own caveats. A model on a newcomer's path found the part of bug 209 that is mended with it.

**How it showed.** One of two gateway nodes lost its link to the federation. The uplink moved to the other within 120 ms. The data network went on sending to the first, and every call was deaf for the whole cut.
The audit passed, because its data network was told of each cut beforehand. A gateway of another release, which no node could understand, printed "is up".

**Cause.** The node put its routes in at the start and kept them. Nothing joined what the mesh knew to what the machine announced.

**Fix.** A node has a route to a ground core's pool only while some anchor replica of that core is usable, or was 30 ms ago (with 80 ms, calls were silent for 300). "Usable" and not "heard", since a site that is cut off whole still hears its own replica,
which says that it is not ready. The node says that it is up, and answers `/readyz`, only once it has such a core. The audit's `withdraw` action is deleted: its data network now asks the node.

Two first tries were too slow. The mesh's verdict alone may wait 300 ms longer on a busy machine, so a replica also counts as lost once its answer is 70 ms overdue. And a core with no traffic was missed only at its next idle ping,
so a router that looked for any route to the node waited 440 ms. A late answer from one core now has the node try the others.

Taking the interface's carrier away was the other choice. It is all or nothing, so the loss of one ground core would cost the others' calls, and Linux may hold the news back for a second.

**Cost.** When a ground core is down for everybody, every node withdraws its pool, and the routers must learn it again afterwards. A node with no peer keeps its routes for that reason.
A node that is paused withdraws nothing: only the routers can notice that.

**Tests.** `TestAGatewayNodeThatIsCutOffWithdrawsItsRoutes`, with real processes, and `TestAGatewayNodeKnowsThatItIsCutOffBeforeACallDrops`.
