# Bug 88: a quarter of the peak dropped calls (open at full size)

**Found by** the lab, on separate machines.

**How it showed.** With no fault, up to 3,738 of 25,000 calls dropped, where the release before dropped none.

**Cause.** Lateness made work. A busy node spread its packets over more datagrams, a late gateway cloned them, a shedder latched, and calls fled healthy cores.

**Fix.** One packet loop, one anchor for a plane, beacons, and shedding by count. The quarter then dropped none in five runs. See [peak-again.md](peak-again.md) for each step, and the wrong guesses.

**Still open.** At full size 0 to 392 calls dropped, which is bug 204. `ring-node-dies` dropped none, and missed another of its bounds in one run of three.

**Test.** `TestTroubleMakesNoWork` holds the principle. The bug itself shows only in `scenarios/quarter-peak.yaml` and `quarter-faults.yaml`, on many machines. `TestKnownThePeakDropsNoCall` plays the second on one.
