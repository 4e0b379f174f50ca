# A second leg that causes no overload

**Problem.** Leg 1 crosses another plane's feeder, so on thin links each plane's copies push its neighbour's originals out. The test has three planes with 90 calls
each, whose one leg takes 5 Mbit/s, on feeders of 6 Mbit/s. One leg alone loses nothing. The figures are frames lost of 270,000 in 10 s, and they swing by a factor
of several with small changes, because the simulated calls are exactly periodic and a full queue drops the same ones each time.

| step | 100 ms queue | 10 ms queue |
|---|---|---|
| Shut leg 1 at 15 ms of queue or 10% loss; after a relapse open by degrees | 16,895 | 29,522 |
| Loss behind any queue counts; leg 0 does not move to a detour that has no room for leg 1; a route is not silent while news of it comes | 1,297 | 2,875 |
| Congestion under 40 ms is no strike; no quick probes while shedding | 22 | 6,947 |
| A new detour's least delay is capped by the direct link's; an alternate that loses more than two such links counts as full; a long shut is a strike | 39 | 0 after the first 3 s |

Most of the harm was not the copies. It was leg 0 fleeing a full link for a neighbour's, which then fled in turn. A detour that was first measured behind a full queue
took that queue for its own delay, and looked clean.

**Why the gate opens wide the first time.** A relay that is 20 ms late looks like a queue. If that cost 20 s of slow refilling, a feeder cut in that time would be heard.
For the same reason, what the alternate turns away tries the primary before it is dropped.

**What failed.** Shutting at the first lost datagram made it worse, 472 against 44. So did copying the alternate's gate to the primary when they swapped.

**Left.** With a 10 ms queue the link overflowed before any report was back, and up to 8% of frames were lost for the first second or two: see below.
Where one leg alone does not fit, two lose 4 to 10% more frames than one.

## Queues of 10 ms

The same test with the skip taken out, on feeders of 6 Mbit/s. Each cell is the least and the most over 4 to 10 seeds.

| step | frames lost | longest silence, ms |
|---|---|---|
| Before | 1,791 to 6,240 | 220 to 1,360 |
| When the direct link and a detour are both full, shed leg 1 for good and keep leg 0 at home | 622 to 2,807 | 120 to 320 |
| A quicker measure of loss, and waiting for the detour's news before leg 0 moves | 569 to 5,615 | 100 to 2,080 |
| Take any peak of 5 ms for a queue | 385 to 781 | 100 to 140 |
| Take only new peaks that come with loss; tell the peers. Chosen. | 341 to 2,637 | 80 to 480; at most 120 in 8 of 10 |

Loss could not be the signal. Calls are periodic, so a full queue drops the same calls each time, and a sender whose frames come at a lucky moment sees a clean link while it starves its neighbour.
All of them see the peaks. The fourth row is the best here, but jitter makes peaks too: a lossy feeder on a busy machine would have been taken for a crowded one, with leg 1 off and leg 0 pinned to it.

Starting leg 1 slowly would lose nothing at all. It was not built, since calls that move, or whose replica has just died, would have one leg when they most need two. The first round trip is therefore still lost.

Testing for jitter showed an older fault. With 5 ms of it, every lost datagram looked like an overflow, so a feeder that lost 30% had leg 1 shed, and 20 to 29% of frames were lost. Measuring each route's usual wait brought that to 2 to 13%.

## Links that crawl

The audit held a ground node's links to a trickle, twice in 7 s, and a call's uplink was silent for 1.0 s. Counters and a trace of the gates showed two things. After the first stall leg 1 comes back
over 20 s, so the second met calls with one leg. And a link that trickles is silent only for a moment: its first late answer made it live again, with a queue of 860 ms, and it got its frames back.

| option | verdict |
|---|---|
| Stay silent while the queue lasts | Not built. A path that has become slower for good would be dead, though there may be no other. |
| Give way to a sibling or a detour that is 150 ms quicker | With every feeder full, 715 frames were lost where 39 had been: a queue of 100 ms each way is still of use. |
| That only just after a silence, and otherwise at 300 ms of round trip | Chosen. 39 again. |

**Left.** An anchor replica whose links to every node crawl, while its gateway's does not, still gets the downlink, and a call with one leg hears that delay once.

## Replaced

The two gates and crowding have given way to [one gate](one-gate.md).

## Limits at level 6

- Data and messages take one route, and noticing a fault takes a round trip. With 200 ms round trips they lose about 250 ms.
- With two ground cores and no third, the second copy of each call between them crosses two feeders.
- Leg 1 is shed a round trip after a link fills. If every feeder is too thin for both legs, frames are up to 100 ms late at first, and up to 50 ms about once a second, when the gate opens again.
  With queues of only 10 ms, calls lose up to about 100 ms at first and up to 0.3% of their frames from then on, where one leg would have lost nothing.
- Where even one leg does not fit, the throttle keeps whole about half of the calls that would, and does not favour those that were there first. A route that changes can cost all of them some frames.
- A policer has no queue, so it cannot be told from random loss and no call is shed for it. With four times the calls that it lets through, messages take up to about 2 s.
- Jitter that begins together with 2% of loss looks like a thin link. Leg 1 is then shed for some seconds, and up to a quarter of it later on.
- Among hosts that stall for 60 ms or more, a feeder cut within a second of its relay's death can cost a few frames.
- A cut that needs three or more relays drops calls. With two they are silent for 270 to 290 ms if their plane has lost most of its crosslinks, and otherwise for about 400. Sessions survive it.
- One node that is cut off while its siblings answer is sought only through one relay, or by the way to a sibling.
- Once any credentials have ended, a core that starts whole needs about 0.6 s more to use a one-way link, for the relayed cards, and some seconds more if datagrams are lost.
- The first large burst of `Urgent` on a link may overrun a thin one: at 5 Mbit/s it silences calls for up to 160 ms, once.
