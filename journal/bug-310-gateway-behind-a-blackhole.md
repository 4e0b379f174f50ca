# Bug 310: a gateway behind a blackhole stayed ready, and billed

**Found by** a model that tested the clients and connectors.

**How it showed.** Phones left by a table with a default route and the usual guard, `blackhole default metric 100`. When the route went, the gateway stayed ready, and 205,000 bytes were billed for 5,000 that arrived.
With no fault at all, what phones sent to a `blackhole` or `unreachable` prefix within the default route was billed.

**Cause.** The kernel answers a question about such a route with `EINVAL` or `EACCES`. It also answers `EINVAL` about a source whose reverse path fails, as that of a pool does whose route the gateway has withdrawn. So both were passed over, and the main table's default route counted.
And closed routes were never taken out of what the gateway could reach.

**Fix.** The gateway asks with a source whose route it holds, under the lock that guards its routes, so those errors now mean the destination. Each stretch for which a closed route is the narrowest is put to the kernel too, and taken out if the kernel confirms it.
A table that only some packets are led to, as by a firewall's mark, is trusted as before.

**Cost.** A few more questions to the kernel, four times a second. [Bug 319](bug-319-gateway-with-many-routes.md) bounds their number.

**Test.** `TestAGatewayTakesNothingForARouteThatDiscards`.
