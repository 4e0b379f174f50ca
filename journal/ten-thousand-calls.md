# Ten thousand calls behind one edge

**The problem.** In `standard-disaster` one edge collapsed at 7,500 calls, while all edges together used three processors of 32. The target was 10,000 with none dropped, and the aim 25,000. **The target is met, and the aim is missed.**

Earlier work had only profiles, which do not show a loop that waits. [A stopwatch](paths/time-the-loop.py) now gives the loop's wall time by part. "Quiet" below is 32 EPYC processors that did nothing else. "Full" is 16, which the scenario fills. No build had PGO, and each figure is from one run.

## Where the loop's time goes

One second of the source edge on the quiet machine, in per cent of the loop's thread:

| | 10,000, eight lanes only | 12,000 now | the same, in the storm | 15,000 now | the same, in the storm |
|---|---|---|---|---|---|
| Waits for input | 26 | 27 | 4 | 24 | 3 |
| Reads the sockets | 7 | 9 | 9 | 10 | 14 |
| Sorts packets into lanes | 9 | 11 | 10 | 11 | 10 |
| Runs lanes itself | 27 | 30 | 33 | 29 | 31 |
| Wakes helpers | 5 | 2 | 4 | 2 | 5 |
| Waits for the slowest | 17 | 13 | 23 | 14 | 23 |
| Merges their output | 5 | 5 | 5 | 6 | 4 |
| NGAP, SCTP, the mesh and the commit | 4 | 3 | 12 | 4 | 10 |
| All lanes' work, beside that | 178 | 177 | 304 | 201 | 335 |

Reading, sorting and merging take 18 to 21 µs a call-second. That is about 80 packets each way, or 20 kB. To copy those once, and look each record up in a warm table, would take about 3 µs.

**Wrong guess: that the serial part was the limit.** With eight lanes it was a quarter of the loop. On the full machine, waking the helpers and waiting for them took over two fifths.

## What each change gained

| change | by itself |
|---|---|
| A lane is added for each 512 UEs, and not 4,096. A UE has its lane before it calls, so only the load that it *could* make can decide. `standard-storm` had all eight already. | Quiet, 10,000: 447 dropped, and 9,163 while the host withheld 67 s. Before, 9,712 on a host that withheld 98 s. |
| While packets of 4,096 calls or more are late, a helper stays awake for the next step, for twice as long as it has worked. The lab gives an edge 12 threads, and not 9, so that a collection takes no helper's. | Quiet, 10,000: none dropped in two runs. At 14,000, 11,713 against 13,723. |
| A turn that has time makes one step of packets and signalling. | Steps that woke helpers fell from 389 to 234 a second, and a turn's length from 2.9 to 2.5 ms. Away from handovers, processor time fell by 2 to 8%. |
| While no call moves and no signalling waits, a thread gets 2 ms of work at least, and not 0.4 or 0.1. | Full, one storm of `standard-storm`, with the row above: 46.8 s, 40.6 with 1 ms, and 37.8 with 2. Quiet, the whole scenario: 88.0 and 86.5 s, while the nodes' rose by 5%. |
| The front sorts the next packets while the lanes carry the last. Each lane drops at its own door, whose look-ups had been half of the sorting in a collapse. | Sorting N3 in a collapse fell from 5% to 2. Only with the rows above and below, quiet: 12,000 dropped none against 187, and 15,000 dropped 2,246 against 6,615. |
| One system call wakes all of a step's helpers. On a full machine the first had taken the loop's processor, so they began one after the other. | Full, 10,000: 7,156 dropped against 8,182, and frames lost fell from 1.26 to 0.70 million. Waking still took a fifth to a third, since the loop is still displaced once. |
| An edge that only keeps copies waits 8 ms between turns. | Quiet: the edges took 0.88 of the nodes' time. Two runs without it had 0.86 and 0.95, so only the count of turns shows a gain: half as many at such an edge. |
| An edge with 200 calls waits 2 ms between turns near a handover, and not 1. | Quiet: 78.7 s against 81.1. The gap's median was 21.2 ms against 20.0, and its p99.9 47.8 against 46.6. |

The third row's figures come from two runs that changed between the designs every 50 ms. That compares them under the same load, but flatters one that leaves work to the next: with no sharing at all the edge seemed to need half the time.

## The whole, with new seeds

On the quiet machine, with all other changes up to each commit. The first two columns' `quick-storm` was cut from 14 s to 11.

| | 03e802e8 | 47b4f4c1 | b213d64e |
|---|---|---|---|
| `standard-disaster` at 10,000: calls dropped | | 11, 16, 0 | 0, 0, 0 |
| Its frames lost | | 35, 0, 0 | 0, 0, 0 |
| Its gap's p99.9, ms | | 311, 296, 49 | 50, 64, 65 |
| `quick-storm`: the gap's p99.9, ms | 103, 94, 73 | 68, 83, 60 | 200, 62, 59; and 77, 69, 77 |
| Its longest storm, s | 3.7, 3.3, 2.9 | 2.4, 2.8, 8.3 | 4.5, 3.2, 2.7; and 3.5, 3.0, 2.9 |
| Its stranded UEs | None | 0, 4,371, 9,270 | None in six |

The last column has the same seeds, and three more for `quick-storm`. The host withheld 28 s from the two runs that gave 200 and 77 ms.

The drops were silences of 300 to 330 ms after the leader's kill, and went with the fixes of 4382 to 4384.
The 4,371 were still being paged when the shortened run ended, as happens to 03e802e8 on three processors too.
The 9,270 stayed at their source for 6 s. That run was not kept, and two causes fit it, which were both removed. One is 4361. **The other was this work's:** a step was shared as little as an easy one while signalling waited, so on the full machine a target's turns took 8 ms and left signalling its least share. Such a step now gives each thread 0.4 ms. Its cost in `standard-storm` was not timed.

## What lost

| tried | outcome |
|---|---|
| Helpers that linger whenever a packet is late | 17 s of 62 in an ordinary storm on the full machine. With few calls, packets are late for want of processors. |
| Turns of 4 ms near handovers | 5 to 8% less time in those seconds, on the full machine. Each step of a handover would wait twice as long as it now does, so it was not timed further. |
| Whole pieces of signalling while a queue stands, with steps from 1,500 packets on | Quiet, 15,000: the storm took 4.2 s against 4.5, and 4,889 calls dropped against 656. |
| Those, and a share for signalling that grows a third as fast | 338 dropped, and a third of the frames lost. But the storm took 8.1 s of its 10, and a stranded UE is worse than lost frames. |

[This patch](paths/signalling-in-a-collapse.patch) has the last two.

Only reasoned: a pump, or a socket for each lane. Either hides a tenth of the loop. But a packet that has been read is lost with its member, and N3's answers must keep their order among the packets.

## A loop that is behind

No controller was changed. In the collapse, signalling's share had grown to a third or more, and turns lasted 50 to 100 ms. The edge shed a third of its packets and did no less work, since its steps ran on only two or three processors. With these changes it has caught up within a second of its storm's end, also at 15,000.

## What stands in the way

**At 15,000 the machine is two thirds full on average.** Edges, nodes and the lab took 90, 87 and 64 s in 12. At those costs 25,000 would need 33 processors before any handover.

**A step takes about twice its mean lane.** In that storm the lanes did 3.35 processors' work, which is 42% of the time on eight threads. The loop spent 59% on their steps, and read through part of them too. Some helpers are asleep as a step begins, and some wait for a processor. Only lanes that run free of each other would end that.

**`standard-storm` is still above 0.8 of the release's time.** Half of it is in the lanes, and a fifth in the gates and mirrors. The loop's own part is an eighth, and no piece of that has over 3%.
