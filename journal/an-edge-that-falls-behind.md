# An edge that falls behind

**Problem.** At the peak, machines lost 10 to 46% of their time. Their edges fell seconds behind, a third of all moves were still due when the window closed, and a third of the calls dropped (204).

**How it was reproduced.** `bench/thief.py` stops each edge process again and again. `standard-storm` with 14,000 UEs on seven processors collapsed in the same way. With [a patch](paths/trace-of-an-edge.patch), each loop printed its time, its queues and its links' windows once a second.

**Wrong guess.** We expected a full loop, and work to reorder. The loop was idle for 60% of the time, with 13,000 messages unsent. Each cause was the edge taking its own lateness for another's fault.

## The window between edges collapsed (2790)

The mesh stamps a datagram when it seals it, and paces messages by the round trip. An edge's turn then waits for its mirror, for up to 30 ms. That passed for a queue, in the messages and again in the reports of them. The window fell from 1 MB to between 9 and 47 kB, which is under 1 MB/s. A footprint needs about 7.

| change | in the mesh's simulation, MB/s |
|---|---|
| The courier notes when each turn leaves, and the mesh takes that wait off | 1.8 → 10.4 |
| A turn that comes late may send 8 ms of the pace, and not 2 | 3.7 → 8.4, with turns of 12 ms |
| Towards an edge, only a queue that the one-way delay shows too counts | 0.5 → 1.9, on a link of 2.5 |

The time is read before the system call. Read after it, a pause would make the link seem quicker than it is, and all later samples a queue.

| option | why not |
|---|---|
| The floor of 256 kB that a core's own links have | That is 70 Mbit/s over a crosslink, in front of its calls. |
| Seal when the gate opens | The mesh would need two threads. |

**Cost.** Behind a gate that opens every 20 ms, a full link of 20 Mbit/s has a queue of up to 75 ms, where it had 25 and was four fifths idle.

## Late acks passed for loss (2794)

In `quick-storm` at full size a target had 18,000 messages unsent, and a window of 256 bytes. Its link lost nothing. Segments timed out by the hundred behind late acks, or seemed overtaken after a change of route, and so much loss with no queue looks like a policer.

A route's reports count every datagram. So a segment now counts as lost only if they have shown some loss in the last second, and otherwise its timeout grows by the peer's lateness. This holds between nodes too. In one run each, a source had taken 3,500 segments for lost and its target 5,000. They then resent 100 and 2,200.
A route that was left for a stall also gets its window back, where it had begun again from 96 kB.

## Calls fled from a sound core (2791)

A core's beacon says how long it has heard no phone, and a call leaves one that is deaf for 50 ms. An edge's UEs may be all that its core has. So after one long wait at the gate, 1,376 calls asked for another core in one second. That work made the edge later still.

A replica is now deaf only for a time in which turns have left without a break of 30 ms. The beacon's own wait in the socket is allowed for too.

## Members took turns (2792)

With pauses of 20 to 100 ms at both members, there were 287 takeovers in one run. A mirror that has itself stalled three times in 3 s now waits 150 ms. One on a quiet machine still takes over after 50, and then stays.
A patience that followed the last stalls' length, and faded in a second, still gave 33 takeovers.

**Cost.** If the active member really dies beside such a mirror, its calls are silent 100 ms longer.

## Calls go first (2793)

All handovers share one ordered channel. While messages have waited 500 ms beyond their round trip, a source now refuses all but calls, and begins no idle move. Calls are refused after 2 s, as all were. This was not timed by itself.

## What each gained

One run each, seed 1, on seven processors of a busy machine.

| 14,000 UEs, 60% taken in pauses of 5 to 25 ms | calls dropped, of 1,470 | stranded | longest storm, s | promises broken |
|---|---|---|---|---|
| Before | 1,339 | 9,146 | 36.2 | Three |
| With 2790 | 1,140 | 0 | 9.4 | None |
| And 2791 | 161 | 0 | 8.9 | None |

| 9,000 UEs, 35% taken in pauses of 20 to 100 ms | calls dropped, of 945 | takeovers | frames lost |
|---|---|---|---|
| With 2790 and 2791 | 351 | 287 | 131,797 |
| And 2792 and 2793 | 0 | 3 | 27 |

An edge of the peak has 8,333 UEs. With 9,000, and 40% taken from the edges and from every node, no call dropped.

Then the builds from before and after all of these ran side by side, on 16 processors each. Their host withheld 37 to 102 s besides.

| 16,000 UEs, 45% taken; seeds 7401 to 7403 | calls dropped, of 1,680 | stranded | longest storm, s | runs that broke a promise |
|---|---|---|---|---|
| 0db2a7e5 | 1,516; 1,126; 1,469 | 9,028; 9,054; 9,850 | 25; 36; 36 | Three |
| f6874468 | 5; 0; 968 | 1,655; 0; 1,732 | 7.5; 7.5; 8.7 | None |

## The barrier was not the cause

At the third peak, edges on machines with little theft stalled in mid-turn, while their threads waited for a processor. We suspected that a turn waits for a helper which has lost its own. So [a loop that works alone](paths/a-loop-that-works-alone.patch) once sharing has cost it time was tried, side by side on eight processors each.

| packets shed, in thousands | beside real-time spinners | beside six busy loops |
|---|---|---|
| Always shares | 630; 187; 121 | 905; 719; 427 |
| Backs off | 578; 241; 184 | 1,252; 782; 629 |
| Never shares | 609; 309; 177 | 1,452; 1,164; 893 |

Helpers pay even on a crowded machine, so the patch was left out. All these runs dropped calls, and most broke some bills, with the lab itself 34 to 227 ms late. Spinners are not a hypervisor's theft, since Linux can move a thread away from them.

## What stands in the way

An edge that is really out of processor time still drops calls. 2,750 calls take about two thirds of one loop. With 30 to 35% taken from a whole footprint's edges, six runs dropped 67 to 2,486 calls, most of them as the calls began. The loops were full for up to 17 s, and packets waited up to 560 ms. No promise broke, and no storm took over 10.4 s. [Its cost](an-edges-turns.md) has to fall.

The case of row 792, an edge with a quarter of a processor and ten times its calls, was not run again.
