# Bug 208: calls that a gateway's crash dropped were counted nowhere

**Found by** a model on a newcomer's path.

**How it showed.** Five crashes dropped 20 calls and lost 1,160 frames, and the figures showed none. And drops before a gateway's first scrape raised no alert.

**Causes.** A gateway measures a silence between two frames that it has heard, and its next life has heard neither. Its counters began again with each life, and did not exist before its first call or
during an outage. Prometheus takes the first value of a series for no rise, and cannot see a counter that restarts and reaches the same value between two scrapes.

**Fixes.** The phone is the one party that sees both sides of the change. It notes when its voice was last acknowledged, and at the first Ack from another node or life it tells that the wait and the frames, in an `Interrupted` note.
Both Acks come the same way, so the path's delay cancels. The anchor knows when a node fell silent, but not whether a given call was talking then, so it would have counted pauses as drops.

Ground nodes add up the reports over a gateway's lives, and export the counters from zero, at all times.

**Cost.** Two notes for each call that changes node after a silence. The figure is good to about 50 ms, and a change that is over in 100 ms counts no frames.

**Tests.** `TestTheFiguresCountWhatAGatewaysEndCostsItsCalls`, `TestAGatewaysDropsAddUpOverItsRestarts` and `TestAGatewaysFirstDropIsARise`.
