# Real satellites, and a quarter of a million cells

## The problem

A sky could only be Walker shells: even circles over a sphere, with no oblateness. An operator has element sets, and real planes are not even:
OneWeb's twelve have from 50 to 61 satellites, each plane 4 km above the one before. Cells were limited to 20,000, and a day of those took 35 s on one processor.
The aim was a day of 650 satellites over 250,000 cells within a minute, with the shells' answers unchanged.

## SGP4: our own

The two Go ports whose pages were read describe themselves as an unmaintained learning project (3rdof2/sgp4) and a beta (TrainedTrex/sgp4go). Neither was run.
A sky ends at 2,000 km, so only the near-Earth half of the model is needed, and only positions: about 170 lines. All nine near-Earth cases of AIAA 2006-6753 match,
the worst by 0.007 mm, and the four that decay do so at the published step. The deep-space cases are refused, and the test checks that it is exactly those.

The vectors say nothing of the turn from TEME to the ground, where a sign or an epoch is easily wrong. So one test has Skyfield's sub-point and elevation for a real satellite.
Elevations are taken on the ellipsoid: a sphere would misplace a cell by up to 21 km, or 3 s of a pass.

## Planning

The choice of satellites, the blocks, the moves and the search for outages are the shells' code. Only six questions about positions differ, and `motion` names them.
`baton sky report --json` is byte for byte the last release's for the three shipped skies and for rings of 5 and 40.

A day is 42 million passes, so three processors have 4 µs for each. One SGP4 position takes about 0.3 µs, and a choice looks at some 35 satellites, so SGP4 cannot be run for each look.

| step | a day of OneWeb over 250,000 cells at random, on three processors of a busy Xeon |
|---|---|
| Positions tabulated each minute and joined by a cubic; candidates listed by 10° tile and minute; cells side by side | 68 s, 188 s of processor time |
| Candidates sorted by when they leave the tile, with a stop at the first that cannot win; samples looked at before the cubic, with no root; the far hemisphere skipped when listing | 35 s, 95 s |

The guess for the first was 60 s of processor time. It took three times that, because in catalogue order the best so far changes several times, and each change solves for a time of setting.
The three changes of the second row were timed together at full size. Over 20,000 cells, the first two cut the choosing from 12 s to 8.7 s of processor time, but raised the listing from 3 s to 11 s, which the third is for.
The order of candidates changed 3 of the 42 million passes' planes; it decides between satellites that set within a millisecond of each other.

The survey works out passes side by side but adds them up in order, since a sum of floats in another order would change the shells' reports. It keeps nothing for each cell, and peaks at 0.9 GB.

## Planes

Neighbours' nodes are compared at one epoch, since a low plane turns 5° a day. OneWeb falls into its 12 planes with 6 of 651 left out. Starlink's 636 direct-to-cell satellites fall into 26 planes at 43° and 26 at 53°, with 3 left out.

A plane is a core, so its number must outlive its elements. Numbering by node would not: the order changes whenever a node passes 180°. The file therefore lists each plane's satellites, and newer elements follow the catalogue numbers.
Newer elements may also change which satellite a cell has at this moment, so a phone keeps hearing its old plane for a while, as it does when the ring is spaced anew.

A sky takes 2,000 satellites, not all 10,478 of Starlink. Tabulating an hour of those would hold up a phone's loop for an estimated 0.3 s, and they would not fit in the file.

## Cells in the federation file

250,000 listed cells would be about 12 MB and a million YAML values. A file of their own would need its own signing, passing on, backup and level. Packed into one value, they ride on all of that.

| 250,000 cells, with OneWeb | the file |
|---|---|
| a grid over the United States, named | 966 kB |
| a grid over the world, named, with uneven weights | 1,123 kB |
| at random, sorted by latitude | 1,186 kB |
| at random, in no order | 1,961 kB |

The last fits the file's 2 MiB and ran, which was misleading: nodes pass the file on in a request of at most 1,400 KiB. So a sky of over 1,200 KiB is refused when it is set.
Likewise a leader announced all its coming moves in one request, which a dense region could take past that limit for good. It now announces 8,192 at a time.

## Under calls

Three `baton phone`s echoed 50 packets a second under OneWeb, over 250,000 cells. With 39 nodes on nine processors, each handed over as planned, one after its plane's leader was killed, and 2 of 10,194 packets were lost.
But `baton sky set` then silenced all three for 0.5 to 0.6 s. A phone laid out the new sky on the loop that carries its packets, which takes 0.23 s alone. It now does that beside the loop.
With 13 nodes on three processors, the longest gap was then 0.24 s and nothing was lost. That is a different layout, and it is still near the 0.3 s limit: every leader plans afresh at once, and here they shared the phones' processors.

## Left

- A leader's first plan over 250,000 cells takes up to 10 s of processor time, and its node up to 500 MB (800 MB just after a change of sky), since it works out hours of choices for each cell near its plane. Moves are announced three minutes ahead, so a new leader has that long.
