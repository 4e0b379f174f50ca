# Bug 151: a withdrawn create took a confirmed top-up with it

**Found by** a model testing the clients and connectors.

**How it showed.** With no fault, two creates raced while a payment system sent a top-up. In 9 races of 20 it was confirmed at a copy that was then withdrawn, and its repeat said `unchanged`. A batch that named one IMSI at two homes withdrew both copies.

**Cause.** As in bug 150: the loser was written, and so was open to any request, before it lost.

**Fix.** The loser is never written. Within a batch, an IMSI goes to one home in a round, and rows that want it elsewhere wait for the next. The action that withdrew a copy is gone.

**Cost.** As in bug 150.

**Test.** `TestTheLoserOfARaceIsNeverSeen`, `TestRacingCreatesLeaveNoSecondCopy`, `TestRowsOfOneBatchCompeteInOrder`.
