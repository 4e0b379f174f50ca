# Bug 236: a gateway stayed ready on a dead link, and billed everything

**Found by** a model testing clients and connectors.

**How it showed.** The machine had default routes by a data link and, with a higher metric, a management link. The data link lost its carrier. None of 200,000 bytes arrived, all were billed, and `status` said that all was well.

**Cause.** The gateway was content with any route that had a carrier. Linux goes on using the dead one, unless `ignore_routes_with_linkdown` is set.

**Fix.** For each route without a carrier, the gateway asks the kernel which route it would pick for a phone's packet to one of its addresses. If that is a dead one, those addresses are out of reach.
Comparing metrics was rejected: it would miss rules, other tables and that setting. Asking the kernel about live routes too was rejected: a machine that routes by firewall marks would look unreachable.

**Cost.** One netlink request every 250 ms for each dead route.

**Test.** `TestAGatewayIsNotReadyWhileTheKernelPrefersADeadLink`, with real processes.
