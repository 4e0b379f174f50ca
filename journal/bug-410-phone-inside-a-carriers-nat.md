# Bug 410: a phone on a link inside its pool cut its own machine off

**How it showed.** The machine's provider had it on `100.64.0.0/10`, which holds the default pools. `baton phone` took the way to the router, and the machine lost its network.

**Cause.** The phone refused only a route that the machine had with the very same prefix. Narrower ones won over the link's.

**Fix.** It refuses a route that lies within the network of a link. It refuses such an address too, since with `--route` it could still be given the router's own.

A gateway had the same fault. It refuses to start if its routes take the way to a router. A pool may still lie within a link's network, as with proxy ARP.

**Test.** `TestAPhoneLeavesItsMachinesRouteAloneWhateverItsMetric`.
