# Bug 338: a gateway dropped what a rule forwards

**Found by** a model that reviewed the fix of [bug 310](bug-310-gateway-behind-a-blackhole.md), which caused it.

**How it showed.** Beside `blackhole 10.0.0.0/8`, a rule led `10.5.0.0/16` to a table with a way, and the gateway dropped all of it. A rule that prohibited `1.0.0.0/24` made it drop everything.
And, as before that fix, it billed what a rule led to a link with no carrier.

**Cause.** One question to the kernel stood for a span of addresses, and spans ended only where routes do. Rules tell addresses apart as well.

**Fix.** A span also ends where a rule's destination does, and is sampled only with spans under the same destination. What a rule singles out stands for no wider prefix.

**Left.** An address within a closed prefix that the firewall translates before routing is dropped too, since the routes do not show it. To pass everything for a closed prefix would bill what the kernel discards.
A route for that address opens it, and the manual and the upgrade steps say so.

**Cost.** Up to two more questions for each rule, four times a second.

**Test.** `TestAGatewayJudgesWhatARuleSinglesOutApart`.

## Tried for what is left, and undone

The gateway wrote a few packets for a closed address all the same, 20 a second for a phone, and asked connection tracking where each had gone. If that was an address within reach it billed the packet, and passed the rest for that address and port for a second.
The finder's case passed, and 40 layouts of routes were billed exactly. But it gave wrong bills for other firewalls, which is [bug 381](bug-381-trials-give-wrong-bills.md), and a dropped packet is less bad.

| not built | why |
|---|---|
| Read the firewall's rules | They have sets, maps and jumps, in two formats. A rule that goes only by port would open every address. |
| Send a probe with a TTL of 1 | The answer goes to a phone, is limited to one a second, and says nothing of a link's carrier. It delivers nothing beyond the machine, so it is the likeliest to work. |
| Replace the survey by a question to the kernel for each destination | The kernel's answer about a route ignores the firewall, so this bug would stay. A phone that scans would put a question into the packet loop with each packet. And `apply` needs the stretches with no way before any packet goes there. |

## What was left is fixed

The spans are gone: see [gateway-egress.md](gateway-egress.md). A flow with no route is probed with its own addresses and ports, and the probe is caught before it leaves.
`TestAPacketIsAdmittedOnlyIfItMayAndWillGetOut` has this case, and each of bug 381's.
