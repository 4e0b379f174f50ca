# Bug 338: a gateway dropped what a rule forwards

**Found by** a model that reviewed the fix of [bug 310](bug-310-gateway-behind-a-blackhole.md), which caused it.

**How it showed.** Beside `blackhole 10.0.0.0/8`, a rule led `10.5.0.0/16` to a table with a way, and the gateway dropped all of it. A rule that prohibited `1.0.0.0/24` made it drop everything.
And, as before that fix, it billed what a rule led to a link with no carrier.

**Cause.** One question to the kernel stood for a span of addresses, and spans ended only where routes do. Rules tell addresses apart as well.

**Fix.** A span also ends where a rule's destination does, and is sampled only with spans under the same destination. What a rule singles out stands for no wider prefix.

**Left.** An address within a closed prefix that the firewall translates before routing is dropped too, since the routes do not show it. To pass everything for a closed prefix would bill what the kernel discards.
A route for that address opens it, and the manual and the upgrade steps say so. Reading the firewall's rules was not tried.

**Cost.** Up to two more questions for each rule, four times a second.

**Test.** `TestAGatewayJudgesWhatARuleSinglesOutApart`, `TestASpanEndsWhereARulesDestinationDoes`.
