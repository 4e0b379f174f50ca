# Bug 820: a reshape starved the calls on a machine that many nodes share

## The problem

Two scenarios replace every shard under 2,100 calls, while 20,000 phones change planes every 12 s. One *shrinks* from five replicas to three, with 96 nodes at most, and one *grows*, with 80. Both have 400,000 subscribers.
They had dropped nearly every call, and a step took over its 30 s. That was put down to too few processors, with no proof.

## How it was examined

The shrinking one ran on 18 processors, with their use sampled twice a second, each process's profile, and later `perf` by the scenario's clock.
The storms alone used half of them. Every silence that dropped a call began when about 90% were busy, and the flight recorders showed dozens of processes stalling together in the middle of a turn. So it was starvation. But the product made the bursts:

1. **Each revision of the federation file.** The stalls came in the very seconds in which one was published, about 20 times. A node parsed each four times: in the API, to adopt it, as the public part, and from its disk. It encoded it four times too.
   YAML was 5.5% of the ground nodes' time, all of it in those moments. Now there is one parse and one encoding, whose text `gossip.State` keeps.
2. **Starting nodes.** A start takes 0.27 s of a processor, and 36 began at once. `baton apply` and `baton up` now start new shards' nodes in turn beside running ones, on a quarter of the machine. The lab starts them in `apply`'s place, and keeps the same pace.
   A supervisor that starts many on one machine should do likewise.
3. **Three waits in a row** before new shards opened: for them to start, for phones to learn of them, and for their coverage plans. Phones learn from the shards that serve them, so the second now overlaps the others.

## Every run

On 18 processors of a busy virtual machine, of which 16 were the run's own. The lab estimates that the shrinking one needs 20. Each row has the changes of those above it. No run broke a promise.

| scenario | change | seed | longest step, s | calls dropped | longest silence, ms | nodes' processor time, s |
|---|---|---|---|---|---|---|
| Shrinks | None, with profiling | 35 | 49.6 | 2,100 | 5,108 | 917 |
| Shrinks | One parse | 35 | 33.5 | 2,100 | 2,193 | 821 |
| Its first step alone | Under `perf` | 35 | 29.1 | 2,099 | 1,308 | |
| Shrinks | Starts in turn, and plans during the phones' wait | 35 | 31.3 | 1,261 | 1,188 | 763 |
| Shrinks | All three waits overlap | 35 | 26.3 | **0** | 200 | 623 |
| Shrinks | The same | 2 | 26.1 | **15** | 337 | 638 |
| Grows | The same | 12 | 25.0 | **0** | 204 | 549 |
| Grows | The same | 2 | 24.3 | **0** | 200 | 487 |

The fifth row's gain is not all the code's. The rest of the machine was quieter, and the shorter wait moved the opening of the new shards from the first second of a storm to just before it.

## What is left

The 15 calls dropped as the new shards opened, when the process that holds the lab's gateway stalled for 284 ms. Two revisions then follow each other within half a second, all new shards shake hands with the anchors, and every grant is replaced.
The profile of that moment is flat. It has not been tried on separate machines.

| idea | why it was not built |
|---|---|
| Open the shards and begin the anchors' move in one revision | It saves one burst of two, but changes `spec/layout.pml`. |
| Open one core's shards at a time | Each version takes 3.3 s to come into force, so six cores would take 16 s more. |
| Offer a revision to a machine's nodes in turn | By arithmetic it adds 0.2 to 0.4 s to each of seven revisions, to spread 1 s of processor time. |
| Have new shards make their links while phones learn of them | Handshakes were only a twentieth of that burst. |

**Tests.** `TestARevisionIsParsedOnceHoweverItComes`, `TestNewNodesStartInTurnBesideRunningOnes`.
