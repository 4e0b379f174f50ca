# Bug 95: overload dropped nearly every call (partly fixed)

**Found by** the lab.

**How it showed.** `overload.yaml` dropped 14,086 of 16,000 calls. After a queue of 45 ms, new calls could be refused for 30 s.

**Cause.** The level of shedding followed the queue, which every stall makes, and fell only while much time was spare.

**Fix.** The level moves by a count of packets against what the node has carried. A stall now sheds no call. See [overload-by-count.md](overload-by-count.md) for six rules and their figures.

**Still open.** On 55 separate machines that scenario still dropped 14,265 and 15,998 calls.

**Tried: admission for calls that arrive.** A call that is handed over to a hop which is shedding loses its standing, so that the hop keeps the calls that it has. Calls kept by the uneven hop of `triage_test.go`, which can carry 2,000, as the mean of four seeds:

| an arrival counts as new | of 1,500 | of 1,900 | of 3,500 | of 7,500 | of 14,500 |
|---|---|---|---|---|---|
| Never, as now | 1,488 | 1,612 | 1,556 | 1,273 | 1,261 |
| While new calls are refused | 1,379 | 1,132 | 1,452 | 1,500 | 1,558 |
| While established calls are shed | 1,488 | 1,682 | 1,339 | 1,482 | 1,591 |

It gains a quarter far past the limit, and loses nearer to it, which is the commoner case. It is not in the code.
The table also shows that shedding itself does not collapse: seven times the limit keeps four fifths of what twice the limit does. So the real shard loses its calls to work that the model lacks, such as signals and its log.
One such loop is gone: see [bug 89](bug-089-storm-on-one-machine.md#a-slow-log-took-every-repeat). The marked test takes 32 processors, and has not been played since.

**Admission** has since ended it where a link or a stated capacity is the limit, but not for a storm onto processors that are only measured: see [Proving a limit](proving-a-limit.md#the-processor).
Midway through that work, the marked test's 28,000 calls left 17, 5,327 and 5,427 clear, with the lab 330 to 540 ms late.

**Test.** `TestNoLevelOutlastsAnOverloadHoweverLittleTimeIsSpare`, `TestAnUnevenHopKeepsMostOfTheCallsThatItCanCarry`. `TestKnownAShardKeepsItsCallsHoweverManyMoreCome` is expected to fail.
