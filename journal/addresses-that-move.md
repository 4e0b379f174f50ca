# Addresses that move

**Problem.** gNBs cannot be told of another AMF or another tunnel, so a mirror must take over the edge's IP addresses. A member that is only paused must not keep them, and no kernel may answer N2.

## On one link

| option | outcome |
|---|---|
| Add the address to the interface at a takeover, as VRRP daemons do | The kernel of a paused member goes on answering ARP, and SCTP. Not built. |
| Both have it on `lo`, with `arp_ignore` | The first prototype. It changes ARP for the whole machine, the unit may not write sysctls, and a node beside the mirror would reach the mirror's socket. |
| **Neither has it. A routing rule takes in only its UDP.** | Chosen. ARP's lookup has no protocol, so it misses the rule, and the kernel stays silent. `IP_TRANSPARENT` lets the sockets use the address. |

The rules are added at the start, and not at the takeover: another program can hold the kernel's routing lock for longer than a call can be silent. Only the rule for nodes on the member's own machine comes later, in the background.

The rules claim to be the kernel's, since systemd-networkd deletes all others when it reloads. That was not provoked.

**The gate does not fence ARP.** A stale SACK or packet is one that the successor knows of, but a stale ARP reply does harm by itself, and it is unicast, so the successor cannot hear it.
So every reply is followed by a broadcast announcement, which the successor contradicts at once. It also announces every 2 s.

**N2** has a MAC address that never sends, so the switch floods it, and nothing has to move. Both kernels drop those frames as another host's. The mirror writes them to the same tape that [a restart in place](n2-between-processes.md) uses.

**A routed N2.** The plan was to move a route. That would need a routing daemon, and a paused member would go on announcing. Instead the router's route is fixed, and points at N3's address, which moves by ARP. The mirror then overhears nothing.

**A yield** at first lost the datagrams that reached the old member before ARP had moved. To announce the successor first would need its MAC address on each link, and an undoing if the yield failed. The old member now sends them on, with their own source addresses.

## On one machine

| option | outcome |
|---|---|
| `SO_REUSEPORT`, with a program that picks the active member's socket | A socket's index changes when another closes, and the node's priority queue already uses that program. Not built. |
| `SO_REUSEADDR`, where the last to bind wins | Any user could take the port, and between two processes the kernel would answer with ICMP. Not built. |
| **The same sockets, from a keeper** | Chosen. Nothing that arrives during a takeover is lost. |

A process hands them out, and not the members themselves, since a paused member could not answer.

## What was run

Members were network namespaces on a bridge. The machine was busy with other work throughout.

| gNB | faults | result |
|---|---|---|
| UERANSIM 3.4, on Linux's SCTP in qemu | Ten takeovers, by death, pause and cut in turn, and a restart of both members | One association and one registration. Pings every 20 ms were silent for 71 to 111 ms, and 48 in the restart. The UE was paged after each. |
| OpenAirInterface's gNB, likewise, with its UE on the host | The same | One association and one session, and every ping after each came back. The UE was then paged. qemu slows its radio, so no silence was measured. |

Both outlived `baton down`. In a first run with OpenAirInterface, the script gave up on slow pings too soon, and its one ping to the idle UE was lost, though the page was answered. That was not traced.

CI's test has 40 calls, half of which are handed to and fro. In 20 runs the longest silences were 60 ms in a planned restart, 120 at a death, and 100 in a pause or a cut.
It first held the bill to what each UE heard. That failed in both runs whose gNBs forwarded nothing, and then in one of ten, by one frame. A UE pays for what its gNB takes, so the test now holds the bill to that, and still demands that no UE hears a frame twice. Where that one frame was lost is not traced.

Not tried: a real switch, a real router, IPsec, and srsRAN.
