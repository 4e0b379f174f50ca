# Bug 1042: second legs came back late, or by the first leg's feeder

**Found by** a model that traced tests which passed by luck. `TestLegOneIsWholeASecondAfterTheFeedersHaveRoom` failed 8 deals of its seeds in 16. The mesh's tests now take `-deal N` for that.

| cause | fix |
|---|---|
| With all of a peer's frames shed, nothing measured its routes. The last queue that they had shown kept the gate shut for up to 500 ms more. | A shut gate probes the route that it waits for, and one clear probe counts. |
| As the gate opened, leg 0 left the direct link for the loss of an overflow that was over. | That loss is forgotten then. |
| A throttle counted as settled after 2 s, and then held the gate for 1.5 s. | It takes 3 s. |
| A direct link on trial carried leg 1. The same call's leg 0 could be on that feeder from another replica, so a cut then lost 80 ms. | The trial carries padding. |

Halving how long a node repeats word of an overflow gained nothing, and was dropped.

**Cost.** A probe every 25 ms at most on an idle route behind a shut gate, and one leg's worth of padding for a trial's second.

**What is left.** In 4 deals of 16, a gate still opens a few tens of milliseconds late, and sheds 1 to 7 second copies. None lost a frame. That is part of [bug 1043](bug-1043-thin-links-still-overflow.md).

**Tests.** `TestAShutGateProbesTheRouteThatItWaitsFor` and `TestADirectLinkOnTrialTakesNoLegOffItsRoute`, which draw nothing by chance.
