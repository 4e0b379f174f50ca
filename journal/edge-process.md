# The edge as a process

## The problem

No standard base station could reach Baton. [edge-procedures.md](edge-procedures.md) is about what an edge says, and [sctp.md](sctp.md) about N2's transport.
This is about its place in a federation, its loop, and what real clients did with it.

## Its place in the file

| option | for | against |
|---|---|---|
| A list `edges:` in each plane | Reads well | A new kind of name, of certificate and of mesh address. Enrolment, revocation, renewal and the handshake would each need a second case. |
| More nodes in a plane's shard | None of that | A shard's size is fixed, and its nodes vote. |
| **A core of kind `edge`, with one node** | It is a gateway in all of those. The change was `Kind.Stateless()` at about 20 places. | It uses one of 9,999 core ids, and the name `edge-1.0.0` is long. |

`access` is one for the federation, since a different tracking area or slice at the next satellite would make 25,000 UEs register.

`baton init` makes no edge unless it is given `--gnb`. An edge takes only listed gNBs, so there is no useful default list, and N3's fixed port would make two federations on a machine clash.
The null scheme is off, though both simulators default to it: a default that sends IMSIs in clear is not safe. With `--null-scheme`, UERANSIM's own example files work unedited.

## Who speaks for it

An edge on a satellite cannot be asked by an operator's machine, and has no leader. An API of its own would need tokens, TLS and an audit log.
Gateways report to every ground core. For edges that would be one message a second from each satellite over each feeder.
So an edge reports to its own core's first shard, over a local link, and `status` already asks that shard's leader. A revocation waits for those reports as it does for gateways'.

## The loop

One goroutine owns the edge and both UDP sockets, so there is no lock. Coding a handover's NGAP costs 40 to 53 µs and 420 allocations (the prototype's figures), so each association's own reader and writer do that.
A turn takes at most 64 of their messages. Beyond 1,024 waiting, the readers stop and SCTP's window holds the gNB back. Nothing here has been tuned.

Baton's socket takes a datagram's DSCP from its second byte. In GTP-U that is the message type, and 255 would have marked every user packet as network control. N3 is sent unmarked.

## Real clients

UERANSIM e22e057 and PacketRusher 7836091, unmodified, in qemu under software emulation, on Debian's 6.1 cloud kernel with its SCTP. A tap joined the guest to a network namespace with
a default federation (15 nodes, no orbit, no link delay), a gateway and the edges, which used their own SCTP in IP. All of it shared three processors. Both the tap and the gateway's interface were captured, with no drop.
Each row is one run.

| run | result |
|---|---|
| UERANSIM with SUCI profile A | Registered with NIA2 and NEA2, and had a session 0.2 s later. 5 of 5 pings. iperf3 at 11.8 Mbit/s up and 9.5 down, which is the emulator's limit. |
| The same with profile B | The same, with iperf3 at 17.3 and 11.3 Mbit/s, and a bill that differed from N3 in the same way |
| Released, and then pinged from the data network | Paged, and answered that first packet after 80 ms. In the second run it did not: see below. |
| Barred in a ping every 20 ms | The last reply came 26 ms after the command began. |
| Its bill | Down: 5,297,902 bytes, as on N3. Up: 6,695,784, which is N3's less the one reply that followed the bar. The gateway's capture cannot be compared for TCP, whose segments it joins. |
| Its edge killed, and started again | The new process was ready in 0.23 s, with the UE, and aborted the old association. `nr-gnb` then crashed ("terminate called recursively"), so only the test gNB shows a call that goes on. |
| The manual's five commands, all inside the guest, with UERANSIM's example files | The edge used the kernel's SCTP. 4 of 4 pings. |
| PacketRusher, 100 N2 handovers between two planes in 11 s of a call | One address, and no copy. The longest silence was 99 ms up and 80 down. The bill was the gateway's capture up and N3's down, to the byte. See below for what was lost. |
| The same, once an edge kept a left tunnel | Up: 1,000 of 1,000 frames, and 32 ms of silence. Down: 804, and 83 ms. The bill was exact. |
| PacketRusher, 1,000 UEs, with a ping, one handover and another ping each | All 1,000 handovers completed, one after another, and every UE kept its address. All 1,000 bills equal the captures. All 2,000 pings went out on N3, and 1,934 were answered. |
| The same again, on a quiet machine | The same, in 108 s, with 1,997 answered. The other three went out on N3, and no reply came back on it. |

tshark found nothing malformed on N2 in any of them.

**What was lost, and where.** In the call, all 1,000 downlink frames went out on N3, and the UE's program got 814: PacketRusher moves its tunnel about 35 ms after Handover Notify.
For as long it goes on sending on the source's tunnel, although it has confirmed that one's release. That lost 179 of 1,000 uplink frames, so an edge now keeps a left tunnel for 500 ms.
The 66 pings that were not answered reached the gNB. It had logged "Unable to set up the tunnel … interrupted system call", from its own netlink dump.
The same error stopped two earlier runs of 1,000 UEs, at 140 and at 8 UEs with no tunnel, and spoiled a third. Registering every 120 ms, with IPv6 off in the guest, avoided it at registration.

**The packet that pages.** The first run's answer was luck. UERANSIM's gNB says that the session is ready without waiting for its UE, and the UE drops data for some
milliseconds after Service Accept. The packet had crossed N3, so it was billed. A real gNB answers only after the UE has, so we could have called this the client's fault.
But a page is always followed by a new 5G-GUTI, and the UE's answer to that proves that it is ready. So the packet now waits for that answer, or for 300 ms.
It costs the first packet after a page one round trip on the radio. Of 25 pings, 24 of them to an idle UE, 19 were answered before and 25 after.

Wrong guesses on the way:

- That each of PacketRusher's gNBs could be given its own AMF. Each dials every AMF in the list, and takes a refusal as a reason to change its own address. The prototype hid that by running two edges on one address. Two stateless rules of nftables now steer the second gNB; SCTP's checksum does not cover the addresses.
- That the handover counters were right. The run showed 100 in and 100 out at each edge, for 50: the edge and its proxy added to the same names.

## What the test on real processes found

`TestStandardPhonesChangeCoreInACallAndAreBilledExactly` failed once in 20 runs beside other load, and 5 times in about 25 with six copies on three processors. A frame was billed and never reached the UE, and the edge said that its last counts were not saved. Those were two faults.

- **The test's radio reordered.** Its clock gave each delay a timer of its own, so a handover command could overtake the frame before it, and the UE had then left. The clock now has one ordered queue. The test's demand is unchanged: a bill must equal what the UE received.
- **An edge asked only once for its last counts to be saved.** A gateway's acknowledgements change them after that, and the next report is saved within 10 s, not at once. So a stop in a call waited out its 5 s, and warned. It now asks every 100 ms, as a phone does, and the test fails on the warning.
