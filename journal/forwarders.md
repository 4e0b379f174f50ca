# Packets on several processors

**Problem.** One goroutine ran a node's mesh and all its packets. A shard could use no more than a processor for each replica, Raft waited in the same queue as voice,
and so a replica [refused calls](refusing-calls.md) at 45% load. `full-footprint` has 24,750 calls on one shard.

**Design** (314be83). The packet state is in four slices, by address. A *folded* node runs them all in its packet loop, as before. A *spread* node gives them to forwarders,
each with a socket on the node's one port. A classic BPF program picks the socket by a byte of the datagram, so no federation file or firewall changed.

| question | options | chosen |
|---|---|---|
| How forwarders use the mesh | One mesh under a lock: frames of one peer overtake each other, which the loss meter reads as loss. A whole mesh each: four times the probes, and four opinions of a route. Neither was built. | One mesh, which publishes its keys and routes. Each forwarder seals with nonces of its own. |
| What moves when a node spreads | Sessions, between tables: not built, as every handover in progress would need a case. | Whole slices change goroutine. Their number is fixed, so four forwarders is the most. |
| Always spread | Built. 2,800 calls cost 26.7 s of node CPU, against 16.0 s for 765f78d beside it. More loops take more turns, and bundles are thinner. | Spread only under load. A copy then costs about 1.4 times what it does folded. |
| The sign of load | The share of wall time in turns: built, and replaced in 88ec92b. On a machine with no time to spare every node looked busy, spread, and made it worse. | The loop's own processor time: half a processor. |
| Spread when overloaded, too | Built, and removed for the same reason. A node that is starved is not helped by more threads. | No |
| Full datagrams of equal size, so that the kernel takes them in one call | Padding all of them put a voice packet at 89.1 bytes on a feeder, over its test's limit. | Pad only to and from gateways and spread nodes. |

All figures are from busy virtual machines, whose processors are hyperthreads. Pairs were run at the same time.

**Guessed wrong.** A route's delay is measured by the frames that the mesh sends on it, and forwarders' frames bypass the mesh. So each forwarder has it send an empty frame every 8 ms.
And a forwarder can stall while the packet loop still says that the node is ready. One that takes no turn for 80 ms now makes it unready.

**The simulation** runs the same driver with its loops taken in a seeded order, and spreads and folds nodes as a fault. Four seeds then failed `profile_order`, which compared the order in which
different slices applied changes. Each slice keeps the log's order, and no promise needs more, so the checker now checks that.

**When to spread.** 50 ms of load was enough at first, so page faults in a storm could spread a node that had no need. It now takes 125 ms. With every node of `one-storm` made to spread and fold
each 1.5 s, no frame was lost and the longest silence was 91 ms. But node CPU was 81 s against 30 s, and the gap's p99.9 was 70 ms against 17 ms, on eight shared processors.

**The miss.** `full-footprint` fails on a machine of 32 hyperthreads: 6,446, 7,771, 10,551 and 14,273 of 24,750 calls dropped, with nodes and phones using 25 of them. With 10,000 phones (twice) and 16,000 (once)
it drops no call and loses no frame, but the gap's p99.9 is 36, 42 and 83 ms against a bound of 30. `overload` dropped 9,235 at best against a bound of 9,000, and 12,738 to 16,000 in five other runs.

**Removed** (74c8990). A spread node sent 1.55 times the datagrams, and a storm was enough to spread it, so it did more work just when time was short. On separate machines, taking it out
alone brought the gap's p99.9 from 94 and 130 ms to 60. With the slices, it was about 1,450 lines. [one-way.md](one-way.md) has what took its place.
