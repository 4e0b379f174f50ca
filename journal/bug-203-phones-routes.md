# Bug 203: a phone took over its machine's route, and missed new ones

**Found by** a model following a newcomer's path.

**How it showed.** With a route of metric 100, as NetworkManager makes them, `--route` for the same prefix was accepted, and the machine lost its network. A route that `apply` added never reached a running phone.

**Cause.** The refusal rested on the kernel's EEXIST, which needs the same metric. The default routes were worked out once, by the command.

**Fix.** The phone looks for the prefix in the machine's table itself. It works out its default routes at each new file, and the device sets the difference. If the new ones are refused it says so, and keeps the old.
A gateway is not checked like that: a second route to the pools, of a higher metric, is a usual fallback.

A phone still does not follow a restored federation's file, whose pools differ, or hear a plane that was added after it started.

**Cost.** None.

**Test.** `TestAPhoneLeavesItsMachinesRouteAloneWhateverItsMetric` and `TestARunningPhoneAndGatewayFollowAChangeOfRoutes`, with real processes.
