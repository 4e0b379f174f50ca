# Bug 338: a gateway dropped what a rule forwards

**Found by** a model that reviewed the fix of [bug 310](bug-310-gateway-behind-a-blackhole.md), which caused it.

**How it showed.** Beside `blackhole 10.0.0.0/8`, a rule led `10.5.0.0/16` to a table with a way, and the gateway dropped all of it. A rule that prohibited `1.0.0.0/24` made it drop everything.
And, as before that fix, it billed what a rule led to a link with no carrier.

**Cause.** One question to the kernel stood for a span of addresses, and spans ended only where routes do. Rules tell addresses apart as well.

**Fix.** A span also ends where a rule's destination does, and is sampled only with spans under the same destination. What a rule singles out stands for no wider prefix.

**Cost.** Up to two more questions for each rule, four times a second.

**Test.** `TestAGatewayJudgesWhatARuleSinglesOutApart`, `TestASpanEndsWhereARulesDestinationDoes`.

## What the firewall translates

An address within a closed prefix that the firewall translates before routing was dropped too, since no route shows that.

**Fix.** The gateway asks the kernel what became of such a packet. It writes one that the kernel would otherwise discard, and looks up its connection. If that was translated to an address within reach, the packet is billed,
and the rest for that address and port pass for a second, until it asks again.

| other way | why not |
|---|---|
| Pass everything for a closed prefix | It bills what the kernel discards, which was bug 310. |
| Read the firewall's rules | They have sets, maps and jumps, in two formats. A rule that goes only by port would open every address. |
| Send a probe with a TTL of 1 | The answer goes to a phone, is limited to one a second, and says nothing of a link's carrier. |
| Replace the survey by a question to the kernel for each destination | The kernel's answer about a route ignores the firewall, so this bug would stay. A phone that scans would put a question into the packet loop with each packet. And `apply` needs the stretches with no way before any packet goes there. |

**Cost.** Up to three questions and a write in the packet loop for each trial: 20 a second for each of 64 shares of the phones, and one a second for each of up to 1,024 services in use.
A trial that fails is in the interface's counters, and a route of the kind `unreachable` or `prohibit` answers it with ICMP. If the interface's packets are steered to another processor, a connection's first packet may arrive unbilled.
Other protocols and fragments pass only for a minute after a trial for their address has.

**Test.** `TestAGatewayPassesAndBillsOnlyWhatItsFirewallTranslatesOutOfABlackhole`, `TestAFloodUsesUpOnlyItsOwnShareOfTrials`.
