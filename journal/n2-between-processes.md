# N2 between two processes

**Problem.** A restart of an edge aborted its SCTP associations (1820). That crashed OpenAirInterface and UERANSIM, and made srsRAN and PacketRusher release their UEs.
[SCTP was already a value](sctp-as-a-value.md). Two things were left: to keep it at a cost that a full loop can bear, and to keep the kernel from answering while no process runs.

## Keeping the kernel silent

A prototype had a gNB on Linux 6.1's SCTP, in qemu, send one message while the edge's sockets were closed for 100 ms.

| option | needs | the gNB | outcome |
|---|---|---|---|
| Nothing | | Reset at once | |
| An nftables rule that drops the kernel's ABORTs | `CAP_NET_ADMIN`, `nf_tables` | Kept its association. The message came after 3.1 s. | After `nft flush ruleset`, which a firewall's reload does, it was reset. |
| A routing rule: `ipproto sctp sport 38412 blackhole` | `CAP_NET_ADMIN`, and to move the local table | The same: 3.1 s | |
| An IPsec policy that blocks the output | `CAP_NET_ADMIN` | Reset | It did not stop the ABORT on loopback. Not traced. |
| **Sockets that outlive the process** | `CAP_NET_RAW` | The message came after 114 ms | Chosen |

The 3 s are Linux's first timeout; later ones are 1 s. Either drops a call in mid-handover. So a rule is the wrong tool even where it works: the packet must wait, and not only go unanswered.
The sockets also serve SCTP in UDP, which needs no privilege, and two members on one machine.

On a kernel with SCTP, the silencer is a listening SCTP socket whose filter drops everything. The kernel finds it, and so sends no ABORT. The edge reads a copy from a raw socket.

**Who holds them?**

| option | outcome |
|---|---|
| systemd's store of descriptors | It is the usual way, but `baton up`, the lab and a bare `baton edge` would need a second one. |
| A parent that starts the edge anew | Every supervisor and script would have the wrong process id. |
| **A small second process,** found by an abstract socket | Chosen. It works under any supervisor that spares it, so the unit has `KillMode=process`. |

If the keeper is killed, the edge starts another. It never opens the records, since it may be of an older release than they are. A stopping edge gives it an outline of the associations instead, about 90 bytes each.

**How does an association end?** Both OpenAirInterface and UERANSIM outlive a SHUTDOWN, so every end that the edge chooses is one. But SIGTERM cannot say whether a process follows.
So SIGINT means "for good", and after SIGTERM the keeper waits 10 s before it shuts them down. A killed edge leaves no outline, and a SHUTDOWN with a wrong TSN is ignored or aborted, so then the keeper only leaves.

**A packet that was read, and not committed,** is lost with its process, and a full loop is nearly always in mid-turn. So each is copied to a tape that the keeper holds, and the successor reads the last second again.
To read straight into shared memory would close the last few microseconds too. But the kernel's headers would have to be there, with pointers that a member waking from a pause could overwrite.

## What a turn writes

Coding the whole endpoint grew with all that was unacknowledged. Now an association is one record, written in turns that touch it, and each unacknowledged chunk is another.
A received message gets a record only if its turn leaves it unread, so in a quiet edge none does. An idle association costs a turn nothing.

**A wrong guess.** NGAP's coding moved onto the loop, since a turn's messages must be in its commit. The benchmark said 0.3 µs to read and 1.9 to write, so that looked free.
But it covered only a registration's messages. A handover's, a release's and a page's went through the library, at 9 and 15 µs each on a busy machine.

| option | outcome |
|---|---|
| Decode on another goroutine, and encode there before the commit | The loop would wait for a processor in every turn. Not built. |
| Keep messages uncoded in the records | Every message would need a second coding. Not built. |
| **Code those eleven by hand too** | Chosen: 0.9 and 2.1 µs on average, on the same machine. Tests hold them to the library, bit by bit. A turn of eight releases and their answers fell from 81 to 32 µs, with the gNB's SCTP. |

In `standard-storm` with 5,000 UEs on four processors, N2 is now 3.9% of the loops' profile: 2.2 to read packets, 0.7 to make packets and records, and 1.0 for NGAP. All of that was on other goroutines before. No sample was in the library. It was not measured with 25,000.

## Traps

- Linux leaves SCTP's checksum to the network card, and loopback and veth never add it. A gNB on the edge's own machine therefore arrives with a checksum of zero, which the link now fills in (2170). Tests across a virtio card had hidden that.
- By the kernel's source, a raw socket that is full no longer counts as a taker, so a kernel with no SCTP would answer with ICMP. The socket that sends therefore drops everything, and is never full. This was not provoked.
- A taped COOKIE ECHO would bring back an association that had just ended, and its NG Setup would end the gNB's next one. So handshakes are not read again.
- The keeper would have inherited the edge's pid file, and so its lock.

## What was run

- The shipped unit under systemd 252, in qemu, as its own user: started and restarted on a kernel with no SCTP, and then with SCTP and UERANSIM on the same machine. The gNB asked for a release during each of `systemctl restart`, SIGKILL and SIGTERM. Each was answered, and the UE was then paged. `systemctl stop` gave a SHUTDOWN, and left no process.
- Linux's SCTP, libusrsctp and pion, each with loss, reordering and takeovers. Linux also moved to its second address, and lost the first.
- Ten takeovers under real gNBs are in [addresses that move](addresses-that-move.md).
