# SCTP for N2

Its own SCTP no longer rests on pion: see [SCTP as a value](sctp-as-a-value.md).

## The problem

Every gNB speaks NGAP over SCTP. Many kernels have none: containers that may not load the module, hardened hosts, and the machine that CI runs on.
Go's library has none either. An edge must take a gNB on all of them, and a test must run with no root.

## Options

| option | what we knew | outcome |
|---|---|---|
| The kernel's only | No code, and multi-homing for free | It could not be tested where the project is built. Used wherever it exists. |
| libusrsctp through cgo | Complete | It would end the static binary. As root it opens a raw socket on every address, and aborts other processes' associations (seen in a trace; the test that uses it has a network namespace for that). |
| `ishidawataru/sctp` for the kernel's side | What free5GC uses | Not tried. The eight options and two control messages that we need are 270 lines on `x/sys/unix`, under Go's poller, so that `Close` ends a `Read`. |
| `pion/sctp` as a server, behind a filter | A prototype worked with Linux and libusrsctp, at 91,000 messages a second | It had to rewrite each INIT, made an association for any INIT, and checked no tag. |
| **Our handshake, and pion for the data** | pion can start established from two INIT chunks, for WebRTC's out-of-band handshake | Chosen |
| All our own | About 1,500 lines more, for congestion control, reassembly and timers | No gain that a user would see |

With the handshake ours, the traps that the prototype found cannot arise. pion never sees a real INIT, so it cannot drop one for its Supported Address Types.
Both offers travel in a cookie under a MAC, so nothing is kept for an INIT. Each packet's tag is checked before pion sees it.

A peer's restart needs no tie-tags: a cookie replaces an association only if it was issued after that was made. A replayed cookie is older, and does nothing.

A killed process sends no ABORT. In the prototype the gNBs noticed after 25 s, at their next heartbeat. The kernel closes its own associations; for ours,
each peer's address and tag are in shared memory, and the next process aborts them as it starts. Taking the associations over instead would need pion's whole state.

## What pion still needed

| trap | how it showed | what we do |
|---|---|---|
| It holds a SACK for 200 ms | With Nagle's algorithm at the gNB, a handover's gap was 208 ms in the prototype. | Set the I bit of each DATA chunk on its way in. |
| Its HEARTBEAT has no Heartbeat Info, since its encoder is named `Marshal` and the packet calls `marshal` | We first used it to probe. The test of an idle peer failed: no heartbeat was answered, and a live peer was given up. | Send our own, and drop pion's. |
| It never gives a peer up | | Ten unanswered turns of 1 s. Turns are counted and not time, so a stall of the edge is not taken for the gNB's silence. |
| It uses port 5000 when it starts established | | Stamp the ports on the way out. |
| It reads 8,192 bytes of a packet | On loopback or with jumbo frames, the rest would be cut off and repeated for ever. | Split a packet by its chunks. One longer chunk cannot be split without renumbering TSNs, so that aborts, with the reason. |
| A stream that we open is never "accepted" | | Open all 16 at once. Anything accepted is then a stream that was not offered. |
| Its least RTO is 1 s | | 300 ms, which is just above a peer's delayed SACK. |

## What was run

`go test ./internal/edge/sctp`, in 15 s:

- 3,000 messages of 1 byte to 64 KiB on 16 streams, echoed, in UDP and in IP: 0.13 s each.
- libusrsctp 0.9.5 as the peer, with an orderly shutdown.
- Debian's 6.1 cloud kernel under qemu, as client and as listener, through this package's own kernel code, against its user-space code. So one test covers both.
- Forged tags, cookies and aborts, a stale cookie, loss, a restart of either end, a peer that does not read, and a fuzzer for chunks under a good tag.

UERANSIM and PacketRusher, on Linux's SCTP, associated at the first try: see [edge-process.md](edge-process.md).

## Left out

Multi-homing: a gNB's further addresses are ignored in user space. SCTP in UDP is off by default, since neither of those gNBs can send it.
