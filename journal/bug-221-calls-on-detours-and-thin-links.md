# Bug 221: calls drop on long detours and thin links

**Found by** a model that read the manual's caveats. It has three parts.

## A detour of two relays: mended for a line of links, open beyond

**How it shows.** A plane is left with one line of links, through two other planes. Its calls were silent for 370 to 430 ms.

**Cause.** No route stands by with more than one relay. A search is passed on only after 200 ms, when its roll call has shown which cores cannot be reached at first hand.

**Tried,** among 46 cores:

| the search is passed on | silence | search datagrams in the 300 ms after a plane's death |
|---|---|---|
| After 200 ms, as before | 372 to 434 ms | 10,000 |
| After 80 ms | 312 to 372 ms | Not measured |
| Once after 40 ms, and only by planes | 372 to 433 ms | 10,400 |
| Once after 40 ms | 273 to 433 ms | 27,000 |
| From 40 ms on | 213 to 273 ms | 79,000 |

Only the last saves the calls, and only at the default delays. A roll call of 40 ms is shorter than a feeder's round trip, so sound cores count as absent and the search floods.
That trebles all the mesh's datagrams just when a dead plane's calls must flee, which is the commoner fault. It is not in the code. Routes of two relays that are measured in advance might do; they were not built.

**Fix.** A plane can tell its own cut from a peer's death. When the peer is dead, the relay of its alternate still answers the roll call, and that route's measured delay says by when.
So a plane with calls waiting passes its search on once, after 40 ms, if that relay and most planes are absent and some plane is present (`nearlyCutOff`).

That alone gave 273 ms under half the seeds and 333 under the rest, which is probably why "once" had failed above. The ground's frames went to a sibling of the node whose scout had come, and that had no guess of two relays.
A scout's long path is now lent to its lost siblings too. The silence is 272 to 292 ms over 22 seeds among 7 cores and 4 among 46.

**Cost.** None was measured. Among 46 cores, the search datagrams in the 300 ms after a plane's death, a ground core's, or the cut of 39 feeders are the same to the last one. A plane that loses its relay and its peer at once, where most crosslinks take over 40 ms, floods once too early.

**Still open.** Three relays take 329 ms: each adds its delay to the scout and to the first frame back. A plane whose relay still answers, but has no feeder either, waits the 200 ms as before.

**Tests.** `TestCallsSurviveACutThatNeedsTwoRelays`. `TestCallsSurviveACutThatNeedsThreeRelays` shows what is left.

## Thin feeders with no fault: gone

The [one gate](one-gate.md) had mended it. Over 80 runs with feeders of 6 and 8 Mbit/s, where one leg needs 5, and queues of 10 and 100 ms, the longest silence is 120 ms. `TestTheSecondLegCausesNoOverload` holds it.

## A node dies while second legs are shed: mended

With 60 calls, and every replica of a shard short of something:

| short of | calls that stay whole through the death | and once it has settled |
|---|---|---|
| Processor time, by 15% | 55 to 59 | The same. The two that are left have no room for more, so nothing could save them. |
| The link, by 30%, at a plane | 57 to 59 | 60 |
| The link, by 30%, at an anchor | 28 to 60 | 28 |

**Cause.** At an anchor, all the dead replica's first legs went to the one that their second legs do not use, which then carried two thirds of the calls.

**Fix.** For half the addresses the legs change places, so each of the two carries half. All 60 calls then stay whole. With links that are 45% short, one run of three still fell to 28.

**Cost.** While only leg 0's sender has lost a replica, both legs of those calls share one.

**What that left.** At a plane, calls dropped in the change itself: an earlier try, in [legs.md](legs.md), made it worse. And the anchor's test failed under 4 seeds of 24.
A count of the bytes on each card showed why. The first legs alone need 101 to 103% of the two links that are left, so under every seed the queues grew for as long as the test ran. Five things made that worse:

| cause | fix |
|---|---|
| A queue that stood for 1 s and lost nothing was taken for the link's own delay, and the gates opened into it. | One that came by degrees is not, for 30 s. |
| Gates on links that had carried little stayed open for up to 1 s, since the growth that shuts one rises with the jitter. | A node whose queue grows behind a shut gate warns its peers, as one that loses datagrams did. A queue of 15 ms is then enough. |
| Reports took about 7% of such a link. | Where leg 0 queues, they go only when asked for. |
| The verdict on the dead node took 120 ms, not 55: on full routes it is put off by 70 ms. | While leg 1 is shed, that holds only for a peer that is still heard. |
| Once one queue was 150 ms longer than the other, all calls gave way to the sibling, overflowed it, and came back. That dropped them. | A replica whose queue came by degrees does not give way to one that has a queue. |

At a plane there was a sixth. A call that keeps to one replica no longer reports to its second. Turning back to that one, it found its downlink held for a report, which cost a round trip through the queue. It now reports at once.

| the longest silence | before | after |
|---|---|---|
| At an anchor | Over 300 ms under 4 seeds of 24 | 151 to 252 ms under 24 |
| At a plane | Over 300 ms under 10 seeds of 12, and up to 714 | 183 to 261 ms under 24. Without the report, 3 were over 300. |

**Tried.** Fewer reports whenever the gate is not open left it shut for longer on a link with jitter and loss. A warning from any growing queue outlasted a link's mending. The quick verdict with an open gate made more than a fifth of a starved machine's datagrams searches and relays.

**The plane's test was wrong too.** `wholeCalls` walks packets in the order sent, so a repeat that comes late counts as a silence, although later frames were heard meanwhile. That test now uses `requireNoSilence`, which goes by the order heard, with the same 300 ms. The old code fails it.

**Cost.** A path that really gets longer by degrees, faster than 1 ms a second, keeps a shut gate shut for 30 s. Links that are too thin for the first legs still queue, and in the end drop calls.

**Tests.** `TestAnAnchorNodesDeathDropsNoCallWhileThinLinksShedSecondLegs`, `TestANodesDeathDropsNoCallWhileThinLinksShedSecondLegs` and `TestSecondLegsStayOutOfAQueueThatStands`.
