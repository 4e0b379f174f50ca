# Bug 266: uplink that came while its pool's route was withdrawn was billed and dropped

**Found by** a model testing the fix of bug 198, which caused it.

**How it showed.** With two gateway nodes and `rp_filter=1`, five queues of 200 ms had 35.8 kB billed that the kernel dropped.

**Cause.** A node holds its uplink while no anchor hears it, and lets it out at the first confirmation. The route came back a moment later, on another goroutine, so the held packets failed the check of their reverse path.

**Fix.** The packet loop itself puts a route back, before it queues a packet from that pool. Dropping such packets unbilled was simpler, and would have lost what a short stall only delays.

**Cost.** The loop waits for one change of routes. A queue of over 140 ms before every node still looks like a cut to each, so all withdraw, and the downlink of that moment is lost where it used to be late.

**Test.** `TestAGatewayThatComesBackBillsNothingThatAReversePathCheckDrops`, with real processes.
