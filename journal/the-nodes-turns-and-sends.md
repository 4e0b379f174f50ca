# The nodes' turns and sends

**The problem.** In `standard-disaster` with 10,000 calls the nodes took 131 processor-seconds and the gateways 28, against the edges' 60. In `standard-storm` they took 137, for a floor of 32.

**The result is small: about 4% at the nodes, of which over half was given back, and 7% at the gateways.** No large waste was found.

## Where the time goes

These are seconds of a profile of `standard-disaster` at 4,000, on 16 processors.

| of 67 | |
|---|--:|
| Waiting and reading, with the lab's links | 12.9 |
| `sendmmsg` | 12.3 |
| The rest of a flush: timers, probes and reports | 4.8 |
| Orders and messages, ahead of the packets | 3.9 |
| Opening, forwarding and sealing frames | 19 |
| Control loops | 5.8 |
| Go's scheduler | 2.4 |

So half goes with turns, of which each of 36 nodes takes about 450 a second. That half hardly grows with the calls: 3,000 took 75 s in 18, and 10,000 took 131. Under a thief of the edges the nodes took 123 s and not 137, so a late edge multiplies nothing there.

A build that [counts datagrams by kind](paths/count-the-nodes-datagrams.py) showed what the sends are. These are for one process and one second, with 8,000 calls that pause.

| | turns | sends | of them |
|---|--:|--:|---|
| Gateway | 500 | 7,300 | 2,950 had only Acks and a little data |
| Anchor replica | 430 | 5,990 | 1,500 were runs that a change of size had broken |
| Serving replica | 414 | 3,760 | 650 likewise |
| A replica that only relays | 340 to 530 | 890 to 1,990 | |

## Each change

One pair of runs with 5,000 calls had the first three changes together. Each shows in a count of its own.

| change | count | time, s |
|---|---|---|
| While the far end pauses, a call's Acks share the gateway's datagrams of voice | A gateway's sends fell by 38% | Gateways 13.8 to 12.9 |
| Runs are padded from two datagrams on, while no route has been short of room | An anchor's fell by 7%, and a serving replica's by 11% | Anchors 25.8 to 25.3; the source 15.9 to 15.7 |
| A node that relays 400 datagrams a second turns every 2 ms. **Taken out again.** | Its turns fell by 25 to 35% | The plane that only relays 7.2 to 6.0; the target 22.4 to 21.3 |
| A busy node's turn lengthens, up to double, as it comes to lose 24% of its time | Not counted | Not measured by itself |

The nodes went from 79.2 to 75.9 s, and the median delay from 45.4 to 45.7 ms. The times of the second row are within the noise, as [an earlier trial's](no-trunk.md#each-change-by-itself) were. It is kept for networks on which each send is dear.

**[The relay's longer turn](paths/longer-turns-for-a-relay.patch) failed `TestTroubleMakesNoWork`.** Behind a thin card the mesh then sent just over 1.10 times a calm storm's datagrams, where it sends 1.08, and the calm storm's rose by 1%. That is 1322 made worse. So the change went, and with it over half of the nodes' gain.

**The costs.** A robbed node adds up to 1 ms a hop. The Acks of calls are marked EF between a gateway and an anchor.

## Not built

| | why |
|---|---|
| Fewer Acks | They bound what a gateway's death leaves unbilled. |
| Second legs and data wait a turn to fill | By the counts it saves a ninth of an anchor's sends. It makes the leg that covers a cut later. |
| Turns of 3 ms for every busy node | By calculation a sixth of the nodes' time, for 1.5 ms of delay and more in each gap. `bundle: 3ms` does that. |
| One reading of the clock in place of three | It is 2% of the time, and the other two are how a lease sees a suspend. |
| The lab's gNBs sort their uplink by size | It would flatter the edge, since a real gNB sends no runs at all. |

The lab's crowds were left as they are. With 7,000 UEs they took 28 s beside the edges' 44, and the edges fell behind first.

## What stands in the way

A turn costs about 120 µs here, and a frame crosses three or four nodes by each of two legs. Fewer turns are paid for in delay, and fewer legs in silence. In the rest no function has over 3.5%.
