# Bug 475: pauses in three cores at once drop a call (narrowed, still open)

**The problem.** Six calls move while their source, target and anchor each pause a node for 400 ms in every 600. Of 400 seeds, 57 lost over 1% of the frames or dropped a call.
[The first guess](lucky-seeds.md) was that voice is repeated only once. That explained the loss, and none of the drops.

**The cause of the drops.** A trace of each frame's two hops showed it. A serving replica chose the anchor replica by the *number* of its leg, and the phone renumbers its legs when a replica fails: at once, and again at its turn 100 ms later.
Each time, the call's only leg moved to a link that had carried nothing, and the wait for that link's verdict began anew. One call met the same paused anchor replica three times, from three serving replicas, and was silent for 400 ms.

**Tried,** each over the same 400 seeds. Losses are shares of all frames.

| change | seeds that fail | uplink lost | longest uplink silence, p90; worst |
|---|---|---|---|
| None | 57 | 0.48% | 265; 400 ms |
| 1. Leg 0 stays in place at the phone's first turn | 56 | 0.45% | 260; 384 |
| 2. A second repeat | 19 | 0.17% | 262; 407 |
| 3. Ping every anchor replica while some peer is doubted | 60 | 0.47% | 264; 407 |
| 4. Ping them all the time | 45 | 0.46% | 277; 381 |
| 5. A plane's replica keeps to the anchor replica of its own index | 31 | 0.43% | 223; 300 |
| 1 and 2 | 10 | 0.13% | 256; 408 |
| **2 and 5** | 0, and 16 of 2,000 | 0.16% | 224; 323 of 2,000 |
| 1, 2 and 5 | 0, and 12 of 2,000 | 0.12% | 221; 360 of 2,000 |

More pings were the obvious cure, and did little. The likely reason is that they probe only the primary route: a peer is given up once its alternate has failed too, and that is asked only afterwards.

**Chosen: 2 and 5.** Neither adds a message or a timer. 1 adds a special case for a gain within the noise. 1, 3 and 4 are in [a patch](paths/pauses-in-three-cores.patch).

**The cost.** While a plane's replica is dead, that shard's uplink voice goes to two of an anchor's replicas in place of three. A frame may be sent three times in place of two, still only to a replica that has room.

**What is left.** Nine of 2,000 seeds have a silence of 300 to 360 ms. In the three that were traced, the call was at its target, had lost both legs at once, and its next link took 200 ms to judge or went by a detour.
My guess was that any three faults on one call's path would do. Three scripts paused its core, its anchor and its relay, about 2,900 times in all, with no move: none dropped a call. So it seems to need a target whose links have only just begun to carry frames.
A fourth, with only the first 2.4 s of the move, dropped none in 200 seeds. The marked test is therefore still the original script, and needs `-takes 2000` to be sure of a failure.
