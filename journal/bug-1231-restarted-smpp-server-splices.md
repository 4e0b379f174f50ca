# Bug 1231: after the SMPP server's restart, a repeated window spliced every later text

**Found by** a model that tried to break the fix of [bug 1222](bug-1222-repeated-window.md) from outside.

**How it showed.** A1 A2 A3 B1 came before the restart, and A3 B1 B2 B3 after it. Nine texts of ten had the last one's ending. 0.6.0 delivered all ten.

**Cause.** The new process marked nothing, and the home trusts an unmarked segment once a beginning waits.

**Fix.** The server marks a later segment as a likely repeat until it has had a first one under that reference. It marks any other that is new to it as such, and the home doubts one of those that is like a text which came out of order. For senders that mark nothing, a repeated segment makes the home doubt those that came out of turn since its original.

**Failed tries.** A process that begins in the middle of a text counts the texts wrongly, and so took a repeat for a later text's segment: 1 run of 200. Counting first segments only, and giving up at any disorder, made shuffled senders six times worse. Beginning a text at every first segment until the first disorder broke a shuffled sender with no restart: 1 run of 1,000.

**Runs.** Its case was right three times on real processes, and so was its control. The random client of [bug 1116](bug-1116-ending-out-of-order.md), with a restart at half its breaks, went wrong in 0 runs of 1,000 in order, in 13 with texts alike, and in 10 shuffled. Those two stay open under that number. Shuffled, with a restart at every break, it had been 80 of 200.

**Cost.** None.

**Tests.** Cases of `TestOnlyASegmentWhoseAnswerMayBeLostIsTakenForARepeat`, `TestARepeatedSegmentSplicesNoTexts` and `TestSegmentsAreJoinedInRandomOrdersAndWithRepeats`.

**Since then.** [One rule](joining-segments.md) has replaced this fix, and passes its test.
