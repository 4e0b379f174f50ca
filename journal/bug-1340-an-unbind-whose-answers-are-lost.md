# Bug 1340: an unbind whose answers were lost spliced every later text

**Found by** a model that tried to break the fixes of texts from outside.

**How it showed.** A client sent A2 and an unbind, read neither answer, and repeated A2 on a new connection. Nine texts of ten were spliced.

**Cause.** The fix of [bug 1116](bug-1116-ending-out-of-order.md) took an unbind for proof that every answer had been read.

**Fix.** An unbind that came before the last answer counts for nothing. After a later one the server marks nothing, and the home goes by content.

**What that left.** A second case has texts with one middle segment, and two breaks in a row, each repeated from two texts back. The repeated middle passes for a later text's, so the ending behind it is trusted: `TestTextsWithOneMiddleAreJoinedAcrossTwoBreaks`.
Doubting whatever follows a likely repeat in order was tried. A client in order, with texts alike, then lost one in 14 runs of 200, where it loses none. The finder's own random client in order lost a text in 3 sequences of 300, which were not traced.

**Runs.** Its first case was right three times on real processes, and so was its control.

**Cost.** A client that unbinds after each text can meet bug 1116, if one out of order ends like the last in order.

**Test.** Cases of `TestOnlyASegmentWhoseAnswerMayBeLostIsTakenForARepeat`.

**Second fix.** The home [keeps every reading](joining-segments.md), and an unbind counts as any other end. Before that, `TestTextsWithOneMiddleAreJoinedAcrossTwoBreaks` printed that C1M2A3 was delivered.
