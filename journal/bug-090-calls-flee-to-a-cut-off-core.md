# Bug 90: a fade sent every call to a core that was cut off

**Found by** a model testing release 0.4 from outside; which part it had was not recorded.

**How it showed.** The source faded for 100 ms, 0.6 s after the target was cut off. Every call went there, and stayed silent for good.

**Cause.** A call left for whatever core covered it, without knowing anything of it.

**Fix.** Cores send beacons. A call leaves only for one that is heard and able, and turns back if its own returns. That cost a small federation's nodes 6 to 19% more processor time. See [beacons.md](beacons.md) for the rules that were tried.

**Test.** `TestBriefSilenceDropsNoCallWhateverTheOtherCore`, and `scenarios/fade-beside-cut-off-target.yaml`.
