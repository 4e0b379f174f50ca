# Bug 251: a gateway billed what it sent into a narrower route with no carrier

**Found by** a model testing the fix of bug 236.

**How it showed.** The default route was alive, and the data network's own route had lost its carrier: 200,000 bytes were billed and none delivered. With two next hops and one dead, 90,000 were delivered.

**Cause.** The gateway worked out which addresses were lost, and threw that away unless it was unready as a whole. And Linux marks a next hop, not its route.

**Fix.** The lost addresses are dropped unbilled also while the node is ready, so an idle bridge on the machine does not take it out. A route counts as dead if the kernel may still choose a next hop of it that has no carrier.

**Cost.** The node cannot tell which packets such a route would hash to the dead hop, so it gives up them all and its phones go elsewhere. With `ignore_routes_with_linkdown` the kernel skips that hop, and the node stays ready.

**Test.** `TestAGatewaySendsNothingToANarrowerRouteOrANextHopWithNoCarrier`, with real processes.
