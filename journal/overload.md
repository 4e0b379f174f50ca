# Keeping calls whole under overload

Its levels are now set [by count](overload-by-count.md). The ranks and the standing of a call are as described here.

**Problem.** A node [dropped what was late](shedding.md), which strikes all calls alike: at 1.9 times its limit a shard dropped every one. [Refusing new calls](refusing-calls.md) at 45% load
did not help when calls arrived by handover, and wrongly refused those that resumed. This replaces both.

**Design** (2215278). Each copy has a rank that any hop can work out from the packet, and each process has a level. The level travels to the senders, which do the shedding.

**What makes a call established.** A token signed by the replica that admitted the call was the plan. It needs a key that every hop on every future path shares, and bytes in each packet or state at each hop.
A bit does the same for honest phones: the origin sets it after 400 ms without a refusal. A liar goes ahead of new calls, within its cap on voice. It is not a proof.

**When to shed established calls.** The run is `overload.yaml` with 6,800 calls, and the three nodes of `plane-4` pinned to one processor. They carry about 3,500 calls on two legs. The machine was busy, and each figure is one run.

| rule | calls dropped |
|---|---|
| A queue of 30 ms stands (2215278) | 4,477. A garbage collection or a burst of handovers sets it off, and each shed call cost a signal. |
| Packets are being lost, and a crowded loop drops them at 50 ms | 2,474, 2,954 and 6,013. The early drops themselves broke calls. |
| Packets have been lost for 120 ms, at the usual 150 ms, or a queue of 40 ms has stood for 600 ms. Chosen. | 1,555 at first. Later runs, with small changes: 2,557, 3,691, 4,444, 5,711 and 5,921. |
| Loss for 800 ms, unless most packets are lost | 5,927, and the model below kept only 741 and 653 at five times its limit |
| Steps of the loss squared | 3,085 and 6,800; the model kept 811 |
| After a step, wait until the queue has passed | Not run: the model kept 786 and 871 |
| Small steps while the loop reads fewer packets than it did without a queue | 5,035 and 6,166 |

That rig cannot tell these rules apart. Three processes on one processor stall each other for 30 to 90 ms a turn, and one bad moment decides the count.
A trace of each 100 ms showed two things. Collections came every 0.3 to 1 s, and most bad moments began with one: a pressed node now lets 96 MB of garbage gather.
And in a storm of handovers, dropping a packet took as long as carrying it had, so a step overshoots. That is not solved.

A shed call is gone for 2 s, and a queue only delays. So the cheap ranks go on a queue, and calls go only on loss.

`triage_test.go` has a model of one loop with room for 1,000 calls on two legs. It keeps 1,844 whole when 2,000 come at once, and 1,028 when 5,000 do. Offered gradually, it keeps 2,000 and 1,530.

**Guessed wrong.**
- Lowering the level through all the ranks of new calls at once let in more than fitted, and all were refused again. They now come in a rank at a time (a08e3d4).
- The share that is being lost overstates the excess, since dropping takes time too. A step sheds three quarters of it.
- A phone took its shed second leg for a broken one, and probed it. It now knows the level.
- The load first rode in every datagram's header. That byte overloaded the narrow feeder of `TestTheSecondLegCausesNoOverload`, so it is in the mesh's reports.
- A loop with 10,000 packets a second was taken to be worth shedding for. Beside a compiler, a node with 250 calls shed them all and was silent for 7 s. Its packets had used a few hundredths
  of a processor, so nothing was freed. The floor is now 40,000.
