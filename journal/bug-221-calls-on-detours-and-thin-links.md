# Bug 221: calls drop on long detours and thin links

**Found by** a model that read the manual's caveats. It has three parts.

## A detour of two relays: open

**How it shows.** A plane is left with one line of links, through two other planes. Its calls are silent for 370 to 430 ms. `TestCallsSurviveACutThatNeedsTwoRelays` shows it.

**Cause.** No route stands by with more than one relay. A search is passed on only after 200 ms, when its roll call has shown which cores cannot be reached at first hand.

**Tried,** among 46 cores:

| the search is passed on | silence | search datagrams in the 300 ms after a plane's death |
|---|---|---|
| After 200 ms, as now | 372 to 434 ms | 10,000 |
| After 80 ms | 312 to 372 ms | Not measured |
| Once after 40 ms, and only by planes | 372 to 433 ms | 10,400 |
| Once after 40 ms | 273 to 433 ms | 27,000 |
| From 40 ms on | 213 to 273 ms | 79,000 |

Only the last saves the calls, and only at the default delays. A roll call of 40 ms is shorter than a feeder's round trip, so sound cores count as absent and the search floods.
That trebles all the mesh's datagrams just when a dead plane's calls must flee, which is the commoner fault. It is not in the code. Routes of two relays that are measured in advance might do; they were not built.

## Thin feeders with no fault: gone

The [one gate](one-gate.md) had mended it. Over 80 runs with feeders of 6 and 8 Mbit/s, where one leg needs 5, and queues of 10 and 100 ms, the longest silence is 120 ms. `TestTheSecondLegCausesNoOverload` holds it.

## A node dies while second legs are shed: mended at an anchor, open at a plane

With 60 calls, and every replica of a shard short of something:

| short of | calls that stay whole through the death | and once it has settled |
|---|---|---|
| Processor time, by 15% | 55 to 59 | The same. The two that are left have no room for more, so nothing could save them. |
| The link, by 30%, at a plane | 57 to 59 | 60 |
| The link, by 30%, at an anchor | 28 to 60 | 28 |

**Cause.** At an anchor, all the dead replica's first legs went to the one that their second legs do not use, which then carried two thirds of the calls.

**Fix.** For half the addresses the legs change places, so each of the two carries half. All 60 calls then stay whole. With links that are 45% short, one run of three still fell to 28.

**Cost.** While only leg 0's sender has lost a replica, both legs of those calls share one.

**Still open.** At a plane, the phones share themselves out evenly already, and one to three calls drop in the change itself. The two links that are left are then just full, and their queues grow to 90 ms. The beacons, the phone's word and the first frame down each wait in one, so the downlink is silent for up to 325 ms. An earlier try, in [legs.md](legs.md), made it worse.

**Tests.** `TestAnAnchorNodesDeathDropsNoCallWhileThinLinksShedSecondLegs`. `TestANodesDeathDropsNoCallWhileThinLinksShedSecondLegs` shows what is left.
