# A gateway node's counts are mirrored to a sibling (bugs 218, 823 and 591)

**The problem.** A node sends a packet out, and then says so. If its machine is lost, the bill lacks all that no anchor had heard of: 520 ms behind a slow link or a queue, and 700 ms behind a lossy one, where 100 are promised.
[Bug 218's proof](bug-218-liars-and-starved-gateways.md#why-the-other-two-have-no-fix) says that a node must choose between that and throttling its calls, once its word takes over 100 ms to be confirmed. It took the anchor for the nearest witness. Another gateway node at the same site is nearer.

**The design.** `spec/mirrors.pml` came first. Every 40 ms a node sends a sibling the counts that have risen, one batch at a time. The sibling drops them when they are logged, and hands them in if the node is silent for a second or restarts. Counts merge by maximum, so a stall that is taken for a death costs one batch. The node holds its packets while 100 ms of them are unconfirmed.

Holding is of use only if the trouble is the node's own. From the node, a dead sibling looks just like its own cut. Two things tell them apart, and either lets it go on alone:

- An anchor has had a datagram that left 20 ms after the unconfirmed batch, and three quarters of all since the last confirmed one. With near anchors that comes before any packet is held.
- Nothing at all has come from the sibling for 200 ms. That bounds the hold where the anchors are far.

## Numbers

Simulated, 20 seeds each. The node carries two calls and a sparse upload. "Short" is seeds whose bill lacked over 100 ms after the node was killed with its machine.

| before the death | short, alone | short, mirrored | uplink lost meanwhile, mirrored; alone none |
|---|--:|--:|---|
| Anchors 100, 200 and 300 ms away, and then a cut | 4, 8, 6 | 0, 0, 0 | What the cut's first round trip would have let out |
| 50, 70 and 90% loss to the anchors | 3, 7, 10 | 0, 0, 0 | None |
| The same on every link, the sibling's too | 7, 6, 14 | 0, 0, 0 | 0, 3 and 186 packets of 2,200 |

| the sibling, with no death of the node | longest silence of a call, with anchors 0, 100, 200 and 300 ms away |
|---|---|
| Dies | 23, 85, 145, 154 ms |
| Stalls for 100 to 300 ms, ten times | 22, 96, 154, 159 ms |
| Runs, and hears nothing from the node | 60, 161, 255, 348 ms |

None of those lost a frame. The last figure drops calls. It takes a one-way cut beside anchors that are 15 times further than the manual allows.
A node that is cut off behind far anchors stops sooner, so its calls' wait for the next node is longer: 469 ms against 331, with anchors 200 ms away. Both drop the call.

**Cost.** For 10,000 calls a batch has 80 kB, which is 16 Mbit/s. `BenchmarkMirror` took 3.1 ms for both ends on a busy machine, so 8% of a processor. An idle pair trades 50 small messages a second. A home's reckoning waits for up to a second more, and a sender's question about a restarted node waits for its siblings too.

## What failed

**A wrong guess: that a running sibling's repeated confirmations would show that it runs.** With the node's links out cut, the sibling's mesh gets no acknowledgement, and stops sending messages. The node took it for dead after 200 ms, and 8 seeds of 20 were still short. The mesh's probes go on, so any datagram now counts.

**Bug 1951,** found by reading it again. The mesh's counts of datagrams began anew when a peer restarted. An anchor then seemed to have lost most of them, and a node whose sibling could not hear it held its calls for a second. They now only rise.

**A fixed window of 100 ms, for bug 591.** There the queue is in the node's own network card, so the sibling is as far as the anchors. Twelve calls, and a card with twice its work:

| | short, after a cut and a death | with 3 s of overload and no death: frames lost of 30,500 | calls dropped of 240 |
|---|--:|--:|--:|
| Alone | 20 | 273 | 1 |
| A fixed window | 4 | 9,606 | 117 |
| **A window of at least two round trips to the sibling, and 40 ms** | 18 | 223 | 0 |

The fixed window drops half the calls for one fault, to save 0.4 s of the bill when three come together. Nor was it whole, and its last four seeds were not traced. It is `paths/fixed-mirror-window.patch`.
So the proof stands, with "the nearest witness" for "the anchor". A node whose own card queues is as a lone one, and the limits say so.

## Weighed, and not built

| option | verdict |
|---|---|
| Mirror to a node at another site, if there is none here | It is as far as the anchors, which have the Acks already. |
| The sibling uses the dead node's own `Receipts` | The home would answer the dead node. And a batch number that it does not expect reopens a closed life, which could bill twice. So there is `SiblingReceipts`. |
| The sibling keeps each count's earlier values | Bytes that it hands in are dated at their last rise, as an anchor's are. |
| A slate for the mirrored counts | It would cover only the death of both machines' processes within a second. |

**Tests.** `mirror_test.go` in the simulation has a script for each table, and `TestMirroredSeeds`. `TestTheExportHasAllThatAGatewayTookThoughOnlyItsSiblingHeardOfIt` has real processes.
