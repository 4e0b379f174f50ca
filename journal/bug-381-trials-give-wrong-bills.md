# Bug 381: a gateway's trials of translated addresses gave wrong bills

**Found by** a model that reviewed the second fix of [bug 338](bug-338-gateway-drops-what-a-rule-forwards.md), which caused it. It was never released.

**How it showed.** A phone sent 250 KB into a `blackhole` prefix. Where the firewall translated it only for another phone, 248 KB were billed and none arrived. Where it translated without state, or in a zone of its own, about 120 KB arrived unbilled.

**Cause.** One phone's trial vouched for all. And a connection that was not tracked was taken for a packet that had been discarded.

**Fix.** The trials are gone, and 338 is open again. A key for each connection would mend the first half. The second has no mend: once a packet is written, nothing says whether a rule with no state has sent it on.

**Cost.** Such an address again needed a route of its own, until [probes](gateway-egress.md) took the place of trials.

**Test.** `TestAGatewayBillsWhatArrivesBesideATranslationWithNoState`.
