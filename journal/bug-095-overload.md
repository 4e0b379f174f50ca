# Bug 95: overload dropped nearly every call (partly fixed)

**Found by** the lab.

**How it showed.** `overload.yaml` dropped 14,086 of 16,000 calls. After a queue of 45 ms, new calls could be refused for 30 s.

**Cause.** The level of shedding followed the queue, which every stall makes, and fell only while much time was spare.

**Fix.** The level moves by a count of packets against what the node has carried. A stall now sheds no call. See [overload-by-count.md](overload-by-count.md) for six rules and their figures.

**Still open.** On 55 separate machines that scenario still dropped 14,265 and 15,998 calls.

**Test.** `TestNoLevelOutlastsAnOverloadHoweverLittleTimeIsSpare`, `TestAnUnevenHopKeepsMostOfTheCallsThatItCanCarry`. `TestKnownAShardKeepsItsCallsHoweverManyMoreCome` is expected to fail.
