# One gate for leg 1

**Problem.** Two gates, a detector of crowding and a meter of slow turns could each shed leg 1, and it came back over 20 s. Feeders that got 20 ms slower for 300 ms cost 1,561 frames at a cut just afterwards.
On separate machines the gates took busy hosts for thin links, so a feeder cut was heard for 78 to 217 ms. With all of them off, 96 single-fault cells lost no frame, so only thin links need any.

**Choice.** One gate for each peer, with three states. It shuts for a queue that grows by degrees or overflows, and reopens in 750 ms.

The hard case is `TestTheSecondLegCausesNoOverload`: three planes whose one leg takes 5 Mbit/s, on feeders of 6 Mbit/s with a queue of 10 ms. Frames lost of 269,460, and the longest silence:

| design | lost | silence, ms |
|---|---|---|
| The old gates, six seeds | 366 to 2,470 | 100 to 580 |
| A gate on each route, by the least delay | 23,088 | 380 |
| The same, by the mean wait against the usual one | 7,805 | 760 |
| One gate for the peer, which also keeps leg 0 at home | 4,703 | 340 |
| And a node that loses datagrams tells its peers. Chosen; six seeds. | 784 to 897 | 80 to 120 |

A gate on each route lost because leg 0 fled to a neighbour's feeder, and because a detour that was first measured behind a queue looked clean. The warning was to go with crowding, and had to come back:
a periodic sender can fill a queue and lose nothing. The price of reopening within a second is a trial every second. At 8 Mbit/s that loses 400 to 700 frames, where the old gates lost 56 to 89.

**Telling growth from a stall.** Each step of 10 ms adds its rise to a sum, but at most 5 ms, and takes off its whole fall. A stall or a longer path then adds 5 ms, and a thin link adds all of its queue.
Counting rises in a row shed 11% among stalling hosts, and growth above the queue's first value 5%. This sheds none.

**What only real hosts showed.** Five planes on 44 machines, with each frame of leg 1 counted by the way that it took:

| | shed | moved to the primary as "full" | cause |
|---|---|---|---|
| First run | 1.7% | 2.3% | Over half of the missing datagrams came after all. A turn sends each mark in a run of its own, and a report fell between them. A loss now needs two reports. |
| Second, on noisier hosts | 6.4% | 4.5% | One real loss beside 2 to 5 ms of jitter, or stalls in a row. The proof now grows with the jitter. That was checked in simulation: 5,788 frames shed, and then none. |

Shedding was not the only way to lose leg 1. In simulation, among hosts that stall for 30 to 200 ms, a feeder cut was heard in 22 of 40 seeds, and is now heard in none. A queue at the relay moved leg 1 to the primary,
a stalled relay was given up at once, a late node sought no new one, and guesses through siblings held every slot for 3 s.

**What failed.**

- Learning the usual jitter only while the gate was open. Jitter that began with a little loss then kept it shut for good.
- Taking jitter as the wait above the moment's least. Thin links lost twice as much, and a lossy feeder with jitter 5%.
- Swapping the legs when leg 0 borrows the alternate. The legs run between different nodes, which notice a cut at different times, so both were on the cut link.
- Probing quiet alternates more often, and not guessing a route that had stayed silent. Neither helped where a relay dies 0.6 s before a cut among stalling hosts: 13 of 90 seeds lose up to 40 frames.

**Kept.** Borrowing a sibling's detour, and giving way to a replica that is 150 ms quicker. They shed nothing, and the limits on lost data and on one-legged calls were set with them. Removing them was not tried again.
