# Bug 363: a gateway stayed ready behind two dead halves of a default route

**Found by** a model that reviewed the fix of [bug 310](bug-310-gateway-behind-a-blackhole.md).

**How it showed.** The machine had a default route for management, and sent everything by `0.0.0.0/1` and `128.0.0.0/1`. When their link lost its carrier the gateway dropped every packet, unbilled, and stayed ready. Its phones did not go to another node.

**Cause.** It took the live default route for its way out, and checked that by asking the kernel about the addresses that go by such a route. The halves left none, so nothing was asked.

**Fix.** It asks about the addresses of the widest routes that are in use, whatever their length.

**Cost.** None. With only one half dead the gateway stays ready, as with any narrower route.

**Test.** `TestAGatewayIsNotReadyBehindTwoDeadHalvesOfADefaultRoute`.
