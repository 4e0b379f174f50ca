# A footprint in two seconds

**The problem (2601).** In `quick-storm` 25,000 UEs have 2 s to move. They took 4 to 8, most runs dropped calls, and some dropped nearly all. [Lanes](lanes.md) had blamed the loop's serial part.

**How it was traced.** [A patch](paths/trace-of-a-quick-storm.patch) has each edge print, five times a second, where its loop's time went, its queues, and each change of a link's route or window. In the slow runs the source's loop was *asleep* for 60 to 85% of the storm, with up to 14,000 messages unsent. The collapse came afterwards, when that dam broke.

## What was wrong

1. **The target reported messages as lost that it had not yet read (3342).** The mesh's reports count a route's datagrams, in the priority queue and the ordinary one together. An edge read the priority queue once in a turn, and could then go back to the ordinary one for 5 ms. At 20 MB/s that overtakes about 80 messages. One source saw 132 of 910 datagrams lost on a link that had lost none. It left that link for 2 s, for a detour by the ground with a window of 96 kB. The target's reports then came the long way, so its own routes flapped, and late acks passed for more loss: the window fell to 34 kB. A node had always read its priority queue before each part of its packets, and now an edge does.
2. **One lost datagram cost a link its window (3341).** Edges take each other for silent several times in a storm, for some milliseconds. The window came back only if the route had lost nothing for 3 s. Otherwise it went from 5.6 MB to 96 kB, and took half a second to grow. It now comes back unless the route has been blamed or full.
3. **Nothing bounded the idle moves under way (3340).** A request is only about a third of a move's work at the target. The rest comes a round trip to the home later, and the target says that it is busy only then. When the link reopened, 15,000 moves began in 0.6 s. The target had 21,000 messages waiting, fell 200 ms behind with its packets, shed two thirds of them for 3 s, and ended 1,375 calls. **That is the collapse.** A source now has a bounded number of moves under way to an edge.

Two smaller waits were left. A UE that fell idle after its time to move was put off by up to 500 ms more, and now joins the line at once. And a turn reads 96 of another edge's messages, whatever they cost. Many are forwarded frames, and a target had 4,000 waiting for 85 ms. [Counting them by their cost](paths/inbox-by-cost.patch) left 5,500 waiting for 74 ms, and was not kept. The runs of seeds 9003, 9004 and 92xx below had that patch.

Its first version let a turn read 384 of anything, and two tests failed. One bounds a turn's messages. The other, `TestAPacketIsBilledOnceThoughACancelFollowsTheLastState`, starves its target with 200, which no longer starved it. That target then read the cancel before the UE came, and one packet was billed that the UE never heard. It probably went to the old gNB after the UE had left. That was not traced.

## What each change gained

One traced run of each step, on 12 processors beside other load. Each row adds to those above it. The seeds differ, and runs of one build differ widely, so only the trace says which fault a run has met.

| change | seed | storm, s | calls dropped | gap: median; p99.9, ms |
|---|---|---|---|---|
| None, two runs | 9001 | 9.9, 6.6 | 2,484, 1,687 | 624; 8,315 and 41; 96 |
| At most 3,072 idle moves under way (3340) | 9001 | 3.4 | 0 | 37; 72 |
| The window comes back (3341), and [less garbage](cheap-procedures.md#fewer-copies-and-less-garbage) | 9002 | 4.9, with a detour | 0 | 31; 81 |
| The priority queue is read first (3342) | 9002 | 2.7 | 0 | 28; 54 |
| 4,096 under way, the two smaller waits, and cheaper packets | 9003 | 2.4 | 0 | 30; 57 |
| With secrets in batches and a second N3 queue, untraced | 9004 | 2.9 | 0 | 33; 81 |
| Two runs of 9d414451, untraced | 9005, 9006 | 2.4, 3.1 | 0, 0 | 29; 57 and 36; 80 |

In turn on 32 AMD EPYC processors:

| | seed | before: storm, s; dropped; p99.9, ms | after | time that the host withheld, s |
|---|---|---|---|---|
| 3340, 3341 and less garbage | 9101 | 8.4; 107; 2,075 | 4.8; 0; 92 | 10 and 2 |
| | 9102 | 7.5; 425; 3,822 | 5.6; 0; 81 | 10 and 9 |
| | 9103 | 4.5; 0; 76 | 6.1; 0; 101, and 9 wrong bills | 6 and 7 |
| All of this entry, against 6db82bd0 | 9201 | 6.8; 2,625; 1,858 | 2.9; 0; 71 | 1 and 0 |
| | 9203 | 2.9; 2,576; 64 | 11.0; 2,551; 8,370, and wrong bills | 1,691 and 678 |
| | 9205 | 9.6; 2,375; 4,989, and 48 wrong bills | 6.5; 125; 1,571, and 193 wrong bills | 299 and 232 |

The last three rows' withheld time includes a run of `standard-storm`. The last two say only that a quick storm has no slack for a host that takes its processors away. None of these builds had [the fixes for a slow edge's bills](a-slow-edge-and-the-last-packets.md).

**Wrong guesses.** The first was that the loop was too slow, and the second that the mesh's pace was too timid. With no false loss the window stays at 2.5 MB, and nothing waits for it.

## What stands in the way

**The target's loop is 95% busy from the first handover to the last idle move.** Of each 200 ms it spends about 25 reading N3, 15 reading the core, 60 carrying, 60 signalling and 28 committing. That moves 13,000 to 18,000 idle UEs a second beside 2,750 calls, and the bound needs about 14,000.

**The gap is set in the first 0.8 s.** The gNBs then hand over 6,400 UEs, of which 3,600 are in no call. The target's turns average 8 ms and reach 13, and a call's gap has about three turns in it. To hold the others' requests back meanwhile was not built. By calculation it would leave the loop idle for a quarter of a second that the idle moves need.
