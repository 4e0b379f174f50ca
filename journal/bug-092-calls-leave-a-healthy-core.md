# Bug 92: a short stall made calls leave a healthy core

**Found by** a model testing release 0.4 from outside; which part it had was not recorded.

**How it showed.** After a stall or a fade of 60 to 120 ms under two cores, calls left, and up to all of them dropped.

**Cause.** Three detectors of silence were tuned where a turn takes no time, so a stall looked like a death. A call that had left did not turn back.

**Fix.** The beacons of [bug 90](bug-090-calls-flee-to-a-cut-off-core.md), at that cost. Needless moves remain, and are cheap. See [beacons.md](beacons.md) for the options.

**Test.** `TestBriefSilenceDropsNoCallWhateverTheOtherCore`, `TestCallStaysThroughAStallOfItsOwnRadio`.
