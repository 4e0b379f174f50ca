# Bug 88: a quarter of the peak dropped calls (open at full size)

**Found by** the lab, on separate machines.

**How it showed.** With no fault, up to 3,738 of 25,000 calls dropped, where the release before dropped none.

**Cause.** Lateness made work. A busy node spread its packets over more datagrams, a late gateway cloned them, a shedder latched, and calls fled healthy cores.

**Fix.** One packet loop, one anchor for a plane, beacons, and shedding by count. The quarter then dropped none in five runs. See [peak-again.md](peak-again.md) for each step, and the wrong guesses.

**Still open.** At full size 0 to 392 calls dropped, which is bug 204. `ring-node-dies` dropped none, and missed another of its bounds in one run of three.

**Test.** `TestTroubleMakesNoWork` holds the principle. The bug itself shows only in `scenarios/quarter-peak.yaml` and `quarter-faults.yaml`, on many machines. `TestKnownThePeakDropsNoCall` plays the second on one.

**On one machine of 8 processors,** with all of `quarter-faults.yaml`'s 48 nodes and three faults, and fewer phones. One run each:

| phones | calls | dropped | longest silence | the nodes' processor time in 24 s |
|---|---|---|---|---|
| 15,000 | 1,420 | 0 | 81 ms, beside other work | 135 s |
| 25,000 | 2,370 | 0 | 60 ms | 117 s |
| 80,000 | 7,600 | It never began: the processors were full, and the cores refused the last calls. | | |

So no race showed at a size that the machine carries. `tidewater-faults.yaml` cannot be played there at all: its 192 nodes fill 8 processors with no phone.
