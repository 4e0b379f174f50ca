# A tropical ring, not a global constellation

The orbit model had to meet four demands at once: real Walker orbits, one footprint for each plane core, passes of about seven
minutes, and unbroken cover with overlaps for any number of planes from 2 up.

A seven-minute pass at 780 km is a footprint of radius 13°, which is 1.3% of the Earth. Forty of them cover 52% with no overlap
at all, so some demand had to give. The options were weighed by arithmetic; only the last was built.

| option | what gives |
|---|---|
| 40 satellites at 53° | Cover. Unbroken mid-latitude cover takes footprints twice as wide, as in Globalstar, so passes double. Two planes can never do it. |
| Many satellites in each inclined plane | The footprint: a plane would have dozens. With few planes, the Earth also turns the cells out from under them. |
| A train on one ground track, its footprints wrapping round | The physics. The satellite that takes a footprint over is in another orbital plane. |
| Polar planes, with cells at the pole | The cells: nobody lives there. |
| **A ring of slightly tilted planes** | Latitude. Cells must be within 4° of the equator. |

The ring is a true Walker delta over a turning Earth, and works the same way for 2 planes and for 300. Its worst pass has a closed
form, so `New` can refuse a geometry that would leave a gap without searching for one.

A cell always goes to the satellite a fixed number of places behind, rather than to whichever lasts longest. That wastes some of
each pass: a cell stays 5.4 minutes out of 7.5. In return the plan for any moment can be computed without replaying the past, every
plane always has the same number of cells, and a plane hands over to only one other.

The first feeder mask, 10°, gave two planes no outage at all: a gateway saw 37° of the ring, and a plane's satellites are 36°
apart. At 12° they have no feeder 7% of the time, and forty planes 14%.

Testing random geometries found that a plane's nearest satellite by longitude is not always the one that a gateway sees. The
feeder now comes from the same list of passes as the outages.
