# Bug 230: a gateway judged its way out by the routes that it started with

**Found by** a model testing clients and connectors.

**How it showed.** `apply` changed the gateway's route, and the old network was taken from its machine. The gateway then dropped everything until it was restarted. A route that was added was never watched.

**Cause.** The list of prefixes was copied at the start.

**Fix.** It is read from the file in force at each look. Nothing else was tried.

**Cost.** None.

**Test.** `TestARunningPhoneAndGatewayFollowAChangeOfRoutes`, with real processes.
