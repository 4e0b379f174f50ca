# Whether a packet gets out of a gateway's machine

**Problem.** A gateway may bill only what gets out, and must not be ready while nothing does. It knew that from 550 lines that copied Linux's routing: tables, rules, spans of addresses, and which tables to trust.
Bugs 236, 251, 281, 300, 310, 319, 338, 363 and [396](bug-396-gateway-ready-while-nothing-gets-out.md) were each a case that the copy lacked. It could not see the firewall at all.

**What must hold.** A packet is billed if and only if it is written, so the verdict comes before the write. [Bug 381](bug-381-trials-give-wrong-bills.md) came from judging afterwards, and from one phone's trial standing for all.

## Options

Only the chosen one was built. The others were judged from the kernel's interfaces.

| way | for | against |
|---|---|---|
| Ask for each flow's route | Sends nothing, and is exact for rules and tables | Blind to marks and translation: bug 338 stays, and a machine that routes by marks carries nothing |
| A BPF program at the last hook counts each real packet, and the gateway bills those | Exact for every packet, even for the firewall's drops | Linux 6.4 and `CAP_PERFMON`, which the shipped unit lacks. With packet steering, a queue or a flow table the count comes late or never, and all would go out free. |
| The same with a counter of nftables | Any kernel | A system call for each packet, and the same failure |
| Probes with a TTL of 1 | No table | The answer is limited to one a second, and says nothing of a carrier. A translation to the machine delivers the probe. |
| Probe every flow, and catch the probe at the last hook | One oracle | Every flow shows twice in the operator's quotas and logs, and the interface's counter no longer equals the bill |
| **Ask first. Probe if the answer is no, or in doubt.** | A sound machine is never probed. When probing fails, a packet is dropped unbilled, or billed as it was before. | Two oracles |

## How it works

- **A flow** is the addresses, protocol, ports and DSCP. So no phone or port vouches for another.
- **A probe** is the packet's own headers with the reserved flag set, so connection tracking takes it for that connection. It is dropped before it is confirmed, and leaves no entry. Netfilter's log gives its link and its translated address before the write returns.
- **Doubt.** The table also logs 40 real packets a second as they leave. If packets were let out and none is logged, or one is bound for a dead link, all flows are probed. That finds a `FORWARD` policy of drop, and a mark that leads to a dead link.
- **Readiness** puts made-up flows to the same oracles, at 5 or 9 addresses of each of the 64 widest prefixes that the machine mentions. The routes only say where to ask.

## Wrong guesses

- A counter at the last hook would show that nothing leaves. But a packet for a link with no carrier passes that hook too, so the gateway must be told the link.
- A probe could use a port of its own. But a stateful firewall then refuses it for a connection that came from outside.
- All verdicts could be forgotten at any change. In doubt, 25,000 flows would then be probed at once, in the packet loop. Flows that were passing now go on until their turn, at 8,000 a second.
- The table could be owned by the process, and so outlast `flush ruleset`. That takes Linux 5.13, and the library cannot set the flag. It is put back within 250 ms. A probe in that time does leave: it has no payload of UDP or TCP, and a TTL of 2.
- The kernel's refusals of a probe go to the phone whose address it bears, and would be billed. The gateway drops them.

## Cost

`go test ./internal/gateway/egress -run '^$' -bench Admit`, with 25,000 flows, two runs on a shared Xeon:

| a packet whose flow is | takes |
|---|---|
| Known | 72, 75 ns |
| Asked about | 2.6, 2.9 µs |
| Asked about and probed, into a blackhole | 5.3, 5.5 µs |

Renewals are spaced to 8,000 a second, or 2% of a processor. A change of the node's status has every flow asked about again, which for 25,000 is 70 ms, spread over their next packets. A phone has 200 probes a second.

One TCP stream, on three processors, the release before and this one in turn, in Gbit/s. This one also has the phone's count after the write, and other changes.

| | before | after |
|---|---|---|
| Upload | 2.41, 2.38 | 2.44, 2.47 |
| Download | 2.34, 2.66 | 2.63, 2.65 |

The package has 1,400 lines, where the model had 550. None of them says how Linux routes, and two fifths are netlink and the making of packets. The gateway now needs nftables in the kernel.

**Not tried:** a flow table, which this kernel lacks. By the kernel's source as remembered, it passes over packets with IP options, so a probe has one.
