# Bug 1222: a client that repeated its window spliced two texts

**Found by** a model that tested the clients and connectors from outside.

**How it showed.** Under one reference a client sent A1 A2 B1, reconnected, and sent A2 B1 B2. B1 A2 was delivered beside the two true texts.

**Cause.** A segment was never doubted once a beginning waited.

**Fix.** That of [bug 1116](bug-1116-ending-out-of-order.md). The second A2 is a likely repeat, and B2 takes its place.

**Runs.** Its case was right three times on real processes, and so was its control.

**Cost.** If B did end like A, it waits for 4 to 6 s, or until its sender's next text to that number.

**Test.** A case of `TestOnlyASegmentWhoseAnswerMayBeLostIsTakenForARepeat`.

**Since then.** [One rule](joining-segments.md) has replaced this fix, and passes its test.
