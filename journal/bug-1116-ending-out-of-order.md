# Bug 1116: a text out of order that ends like the last is spliced (open)

**Found by** a model that tried to break the fixes of texts on real processes.

**How it showed.** Three texts under one reference came as A1 A2, A2 B1, C2 C1. The phone got B1 C2, which was reported as delivered.

**Cause.** The fix of [bug 870](bug-870-repeated-segment.md) takes the second A2 for a repeat. The first five segments are exactly what a client in order sends if it repeats A2, and then B1 C2 is right. So no rule on order and content serves both.

**Tries.** Only texts that came in order now make a segment suspect, which spares a sender that never keeps order. Failing both readings was tried on paper: C1 is left, and the next text out of order completes it. The fix stays, since the old fault needed only a reconnection, where this needs a change of order and an equal ending. The SMPP server could say which segments follow a reconnection; that has not been tried.

**Test.** `TestATextOutOfOrderMayEndLikeTheLastInOrder`.
