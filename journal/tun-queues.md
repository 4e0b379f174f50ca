# Small packets and fast downloads through TUN

All figures are from a 32-processor AMD EPYC virtual machine.

## Small packets

A gateway took half a processor for 400 calls, and stopped at 49,000 packets a second with that processor half idle. A goroutine read one packet at a time, and passed it to the loop in one of eight
buffers, which the loop emptied every 250 µs. The library's file was also in Go's network poller, which wakes a thread for each arrival.

The loop now reads and writes the interface itself, without blocking, and waits for it and the socket in one `ppoll`. The library could not read without blocking, so cutting and joining TCP segments is ours.
UDP is not joined: calls are all different flows.

Most of what is left is the kernel's, in the `write` that forwards the packet. So under load only the interface's queues go to other goroutines, a turn behind the protocol. Giving each
goroutine a slice of the addresses, as nodes do, was not built: the kernel picks a packet's queue by its flow, so most downlink would have to change goroutine anyway. The one protocol loop will be the limit
somewhere past eight processors. More nodes are the answer there, and are cheaper for each packet.

`BenchmarkGateway`: packets of 88 bytes for 20,000 phones, on two legs, which the far end sends back. Both directions count.

| | packets a second, three runs |
|---|---|
| Before, one processor (one run) | 49,000 |
| One processor | 339,000 to 360,000 |
| Two | 480,000 to 526,000 |
| Four | 594,000 to 769,000 |
| Eight | 949,000 to 1,119,000 |
| Three nodes, of one processor each | 992,000 to 1,033,000 |
| wireguard-go on one processor: Debian's 0.0.20220316, and a current build (one sweep each) | At most 116,000, and 109,000 |

wireguard-go had the same far end and packets, in 20,000 flows, from a second instance. At 400 calls it takes 0.37 of a processor, and the gateway 0.19, where it took 0.41.

A turn's datagrams now leave only after its packets have been written. Before, a gateway could acknowledge a packet and die without delivering it.

## Downloads

One TCP stream through ten handovers ran at 470 to 660 Mbit/s, where 8f60866 had 2,760 to 2,880. The interface was the first guess, and was not the cause. The nodes' counters and `ss -ti` showed three:

| cause | sign | mend | then, on three processors |
|---|---|---|---|
| Each new replica trusted the phone with 256 kB | 15,093 packets dropped as unacknowledged, and 16,137 retransmitted | The activation says how much the phone has received. A flat 8 MiB was simpler, but a flood at a fading phone would then make it look like a liar. | 480 to 1,170 Mbit/s |
| A busy loop's turn grew to 3 ms | BBR had measured 1.9 ms and was living with 10 | Loops whose packets are large keep the short turn, and so does the gateway | 2,150, and 2,750 with the gateway's |
| A target kept 64 packets for the gap | About 450 retransmitted in each handover | It keeps 896, and skips those that the phone has long passed | 2,000 to 3,600 retransmitted, from 4,600 |

That is still short of 8f60866. In turn on the same three processors, which both saturate, it is 1,640 to 1,970 Mbit/s against 2,390 to 2,780, with 860 to 2,980 retransmits against 2,120 to 3,630.
Runs on a busy machine vary by a third. A source also copies the whole stream to the target from the phone's request on, which was about a fifth of all packets. Sparing data that is the next thing to try.

## Choosing the queue

The kernel's own choice of queue had two faults. It hashes the ports, which a fragment lacks, so a fifth of a flow with both arrived out of order. And a flood of data filled every queue,
so a gateway that was short of time lost up to 60% of a call's downlink before it had seen it.

Dropping data early in the loop does not help, since the read is most of a small packet's cost. One queue for all reads keeps the order, and leaves the flood. So a program of 13 instructions now picks the queue,
by destination and by mark, and each goroutine has one queue for voice and one for data. The price is `CAP_BPF`.

`BenchmarkGateway/voice`, in turn with 26866c5 on a shared machine. The gain on four processors is probably from the datagrams that no longer wait for the writes.

| thousands of packets a second | 26866c5 | now |
|---|---|---|
| One processor | 305, 294, 228 | 235, 231, 285 |
| Four | 455, 517, 454 | 624, 606, 636 |

## Narrow paths

Some kernels give the datagrams of successive GSO runs the same IP identifiers. Once a router fragments them and one fragment is lost, the receiver joins the wrong ones, which tripled the loss.
Forbidding fragments throughout would break a narrow path that drops ICMP. So one datagram in 10 s forbids them, for each receiver and size. Where ICMP works, the kernel then fragments by itself.
