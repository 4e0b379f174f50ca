# One model for any shells

The ring (`orbit-ring.md`) could not describe a carrier's network: 53° was refused, and the cells were built in. It had assumed that a plane
is one footprint. Once a plane may have many, a real shell works, and the ring is just a shell with its own cells. Its positions are pinned
to the first release's by a test, because phones name its cells by number.

## Which satellite serves a cell

| option | verdict |
|---|---|
| A fixed number of places behind, as the ring did | Means nothing outside a ring. |
| The highest satellite | Needs no history, but gives a satellite up while it still has minutes to run. Not built. |
| The plane whose cover lasts longest | The fewest handovers: by arithmetic, a cell stays over an hour with a plane of 110 satellites. But it keeps a cell at the edge of the swath, and a cover may never end, so the search has no bound. Not built. It is the one to try if handovers ever cost more than signal strength. |
| **The satellite that will set last** | Bounded by one pass. 69% of the changes on the 340 km shell stay in the plane. |

That choice depends on the one before, and a node must answer for any time without replaying years. So the chain starts afresh each hour, at a
time of each cell's own. The first version let an hour's chain see the previous hour's last choice. Two neighbouring hours then disagreed about
the passes between them, and 10 of 13,948 windows a day on the low shell shrank to as little as 11 s. An hour's choices now depend on nothing else,
and are joined afterwards. Dropping a choice that the restart made needless cut the polar sky's moves from 3,493 a day to about 2,580.

## Outages

Sampling each link every 5 s missed an outage that the old ring's test then found. Each link now has a margin, an angle that can change no faster
than the orbit turns, and is next looked at when the margin could have reached zero. That is exact to 0.1 s, and mostly takes far longer steps.

## The shipped skies

Tidewater's description gives only the planes, the inclination and the pass. Of 200 patterns with 7 to 12 satellites a plane, followed for six hours,
131 had no gap and no short window. 9 satellites with phasing 14 had the best shortest pass of those with under 10: 6m19s. Its crosslinks never break
at a range of 2,500 km; at 2,250 km there are 862 outages in half an hour, which is the point of the exercise. The polar planes at an even 30° left 66 gaps a day,
of up to 76 s. At 31.6°, which narrows the seam where planes fly in opposite directions, they leave none.

## The lab

Each cut made every process read the rig file again. With Tidewater's crosslinks at speed 20 that was 19 times a second, and 22% of the planes' processor time.
Over a hundred cuts also strike at time zero, and one run on an overloaded machine had 700 ms of silence just then. The orbit's cuts now go in batches of 200 ms.

Every run of the two scenarios, all on a machine with two to eight times as many busy threads as cores:

| scenario | build | calls dropped | what was seen |
|---|---|---|---|
| `tidewater-sky` | one route to each peer | 187 of 187 | One silence, at 59 s; the simulated phones themselves stalled for 594 ms. |
| | two routes | 0 | Longest silence 99 ms. |
| | two routes, with a browser starting | 101 | One silence, in the first second. |
| | cuts in batches | 0 | Longest silence 89 ms. Twice the phones for 110 s, with a browser: 0, and 91 ms. |
| `low-sky` | two routes | 3 of 231 | 341 ms at 270 s, with no cut within a second; the phones lagged by up to 156 ms. The cause was not proved. |
| | cuts in batches | 0 | Longest silence 86 ms. |
