# Bug 334: a change of another address stranded a gateway

**Found by** a model that tested the clients and connectors.

**How it showed.** The machine had 2,000 addresses on another interface, and one came or went ten times a second. Several times a minute the gateway said that it was not ready, and dropped everything for 250 ms.

**Cause.** To see whether its interface still had its address, it listed all of the machine's. The kernel reports a list as interrupted if one changes meanwhile, and that was taken for a fault of the interface. A phone had the same code.

**Fix.** It no longer lists them: it adds its address, and the kernel's `EEXIST` says that it was there. An interrupted list of routes is left to the next look.

**Cost.** None.

**Test.** `TestAGatewayStaysReadyWhileOtherAddressesChange`.
