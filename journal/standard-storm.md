# The first storms of standard UEs

`scenarios/standard-storm.yaml` moves 25,000 UEs twice, through a dead leader and a cut feeder. At 600 UEs it broke no promise on its first run. Each larger size found a fault that no test had reached.
All figures are single runs, on 10 or 18 processors of a shared 32-processor Xeon whose load was 35 to 90. They show causes, and are no benchmark.

## 530: calls dropped under a cut feeder

At 12,500 UEs, 5 calls dropped and the worst gap was 408 ms. All were bound for `ground-1`, and their commits came 107 to 113 ms after the UE: the target had waited out its 100 ms for the last state.

| cause | fix | without it alone, in `TestACallIsHandedToTheGroundWhileTheFeederIsCut` |
|---|---|---|
| The mesh took any node that is not a plane's for a ground node. So a satellite's edge kept its alternate through a ground core, on the feeders that were cut. | An edge has its core's links | 73 ms of silence, against the test's 70 |
| The last state and forwarded voice were messages: one route, in order, and paced | They also go as frames, on both legs | The same |

The first form sent a last state in frames only if it fitted one. That of a call between UEs, or of a call beside much data, does not always: some still waited, with gaps of 164 to 254 ms.
Such a state now goes without the packets that the target could repeat. Cutting it into pieces would keep those, for a reassembly buffer.
Sending every urgent datagram between edges twice would keep the order, but not get round the pace. Neither was built.

## 531: the two ends of a call

With both fixes, 400 calls' gaps were within 47 ms, but for calls between UEs.

| the end that moves goes to | its partner is at | the partner's gap, median and worst |
|---|---|---|
| Another plane | The cut-off source | 41 and 56 ms |
| The ground | The cut-off source | 69 and 91 ms |
| The ground | The other plane | 43 and 65 ms |

The second row is physics: the call's delay grows by 40 ms in one step, on top of the retune. So the order matters, and a gNB cannot know it.
The first fix only kept the two commands 250 ms apart. Now the first end waits for the second, and the one for the ground goes last.
That costs a Handover Command up to 3 s. A gNB with a shorter timer cancels and asks again, and is then answered at once. No real gNB has been tried with it.
Having the lab's gNB move ground-bound UEs last would have hidden the same gaps, and helped nobody.

## 532: a storm that did not finish

At 25,000 UEs, 6,659 had moved when the window closed, 14,018 were stranded and 109 lost their sessions. My first guess was a full loop, but that was about 60% busy.
Up to 7 MB waited on the urgent lane between the two edges, and its window had fallen from 947 kB to under 30.

1. Standby checkpoints, about 5 MB a second, could queue 4 MiB ahead of a handover that has 4 s.
2. An idle move that timed out was tried again, behind the rest.
3. The mesh stamped datagrams with the time at which the turn began. A turn of 10 to 20 ms looked like a queue, and the pacer halved its window again and again.

Checkpoints and idle moves now join the queue only while it is short, and the mesh is flushed with a new reading of the clock. Then all 25,000 moved in 9.2 s, and the window stayed over 85 kB.
The three were measured only together. The first has a test, `TestAHandoverDoesNotWaitBehindCheckpoints`.
I rejected delaying every checkpoint by 100 ms to merge more of them: at 900 new names a second, about 90 more UEs would lose their sessions when an edge dies.

## 533: sessions lost in a healthy storm

Seven UEs were told to register afresh. An edge dropped its questions to another once 256 kB were unacknowledged, and a storm has 300 to 460 kB on its way. That limit now holds only for an edge that is out of reach. The next run lost none.

## Where it stands

| | after 530 to 532 | after 533, and a queue of its own for Handover Notify | the bound |
|---|---|---|---|
| Promises broken | 0 | 0 | 0 |
| Moves completed | 49,750 | 49,750 | 49,500 |
| Calls dropped | 41 | 0 | 0 |
| Sessions made anew | 7 | 0 | 0 |
| Gap: median, p99, p99.9 | 54, 152, 234 ms | 40, 78, 236 ms | p99.9 of 60 |
| Data packets lost | 1,496 | 1,017 | 700 |

A later run, with the long last states in frames and each edge on two processors, had a p99.9 of 130 ms and lost 1,286.

**The gap.** With no load it is 30 to 38 ms at the median and 47 at worst, so 13 ms is left for every stall. Voice alone took 2.55 µs a packet, which is 70% of the edge's one loop. Late in a storm the commit came up to 44 ms after the UE, and the core's answer up to 74.
Two things would help, and neither is built. The target could deliver the voice that it has kept at the commit, and not at its core's answer, which is 8 to 30 ms sooner. And packets could have a loop apart from signalling.

**The data.** About 720 of the lost packets went in the 85 ms that the mesh takes to notice the cut, since data has one leg. That alone is over the bound.
The mesh could keep its unreported datagrams, and send them again by the alternate. Sealing them afresh would copy packets, which a gateway's invitations rely on no hop doing. Sent as they are, they name the dead route and would revive it.
So where voice already measures the route, data is now sealed as a stray, which names no route. It is kept, and sent again as it is, with no change of the wire.
The storm then lost 322 packets, and the gap's p99.9 of 80 ms was the only bound missed. `TestDataBesideManyCallsArrivesOnceThroughACut` covers it.
The last run lost 734, with a p99.9 of 148 ms: the source's edge stalled for 108 ms in one turn, and I do not know why. Only that run was judged after fault 600 was fixed. The earlier counts of completed moves are the edges' word.

## Two tries at the late edge

With 1,024 packets read from the gNBs in a turn, one run dropped all 2,625 calls: idle moves starved the uplink. The limit is now 2,048, which moves that cliff and does not remove it.

I also had a late edge tell the others, through the mesh's level, to hold back their idle moves. The storm took 13.5 s against 9.3, and the gap's p99.9 was 102 ms. I took it out.

## An idle UE out of reach in bad-day

With `access: nr`, `stale-staging` exits 0. `bad-day` does not, in its one run with the whole checker:

    baton lab run scenarios/bad-day.yaml --set phones.gulf.access=nr --out out

It drops 2 of 2,625 calls, and breaks `revocation` in 1 of 5,140 cases. This is that UE's history:

| at | what happened |
|---|---|
| 22.991 s | Its idle move to `plane-3` commits, as that plane's leader is killed |
| 23.001 s | The new edge has its core's answer |
| 29.008 s | It gets another plan, of which its edge hears nothing |
| 30, 33 and 36 s | Data for it is lost, and it answers no page |
| 38.910 s | It moves to `plane-4`. The plan takes effect, and it is paged. |

[Bug 534](bug-534-arrival-that-one-replica-knew.md) has the cause and the fix. My guess was that only the dead leader knew where the session had arrived, and an idle session says nothing for 5 minutes.
If so, the UE would have been out of reach for that long without the next move. The first step is a simulated kill of the target's leader at each millisecond around an idle arrival.
