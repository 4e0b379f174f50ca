# Bug 1285: a barred UE's address went to another before it was told

**Found by** the audit's `edge_cores`, at seed 21.

**How it showed.** An idle UE was barred, and spoke under another edge while a third was cut off. Its address was given out 1.7 s later, and it was refused 1.3 s after that.

**Cause.** Its holder ended the session as soon as it was asked, and left the telling to the asker. That waits 3 s for a silent edge.

**Fix.** The holder keeps the session until 4 s after the last question.

**Test.** `TestABarredUEKeepsItsAddressWhileAnotherEdgeAsksAfterIt`.
