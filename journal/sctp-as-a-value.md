# SCTP as a value

**Problem.** No real gNB keeps its UEs when its association ends, and OpenAirInterface and UERANSIM crash at an ABORT. So an edge can outlive its process only if the association does.
Neither the kernel nor pion can hand one to another process. [The first design](sctp.md) judged that writing all of SCTP had "no gain that a user would see". This is that gain.

**Choice.** `edge/sctp/assoc` is RFC 9260 with no socket, clock or goroutine. Only `Flush` makes packets, so a copy that is coded between a `Flush` and its sending has all that a peer can have been told. That is the gate of [the takeover's model](edge-takeover-model.md).
It has replaced pion under the edge's own SCTP, and so runs in every lab and test. pion stays as a peer in one test.

The edge has since come to keep it in records, and the kernel's SCTP is gone: see [N2 between processes](n2-between-processes.md).

## Decisions

| question | options | chosen, and why |
|---|---|---|
| Delivery | By stream; or in the order of TSNs | By TSN. It needs no queue for each stream. A loss then holds up the other streams for one repair, which is a round trip and 5 ms. |
| When a chunk is lost | Three SACKs that miss it, as in the RFC; or three later packets, or one and a quarter of a round trip | The latter. One SACK covers a whole turn, and signalling is sparse, so three seldom come before the timeout. That is 300 ms, which drops a call in mid-handover. A lost last packet still waits for it. |
| What a successor knows | Each chunk's fate and the timers; or only the queue | The queue. The last turn's packets may never have left, so it repeats all that is unacknowledged at once. |
| A gNB's other addresses | Probe all at once; take any address with the right tag; take the listed ones, and probe on need | The last. Linux lists every address that it has, private ones too. An address gets DATA only after it has echoed a nonce. |
| Tags and cookies | A random source; or a MAC of the time and the peer | The MAC. An INIT then changes no byte of the state, so a flood gives a mirror nothing to copy. Cookies are dated from the endpoint's birth, so they hold on another clock. |
| Memory | Count bytes; or bytes and 32 for each chunk | The latter. A window of one-byte messages would otherwise take 40 MB. |

The coding is of the whole endpoint, and grows with what is unacknowledged. A mirror's stream will need only what a turn has changed.

## What was run

- 10,000 seeded networks, with up to 15% loss, repeats, reordering, and takeovers of either end before or after a turn's packets leave, each onto another clock. Every message came once and in order.
- pion as the dialling peer, with loss, reordering and takeovers; libusrsctp, with a shutdown; and Linux 6.1 in qemu, as client and as listener. Those two were not tried under loss, or with two addresses.
- Both fuzzers for 15 s: 366,000 pairs of packets, and 1.3 million codings.
- A message of 150 bytes costs both ends together 0.6 µs without sockets. Over loopback, 3,000 mixed messages are echoed in 0.11 to 0.12 s, against pion's 0.12 to 0.13: the system calls dominate. No gain in speed is claimed.
