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

**Left.** With a 10 ms queue the link overflows before any report is back, and up to 8% of frames are lost for the first second or two. The test skips those 3 s.
Where one leg alone does not fit, two lose 4 to 10% more frames than one.
