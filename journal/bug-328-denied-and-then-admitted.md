# Bug 328: a sender did not spend what its receiver denied and then admitted

**Found by** a model that read the sender's books while it traced seed 5644.

**How it showed.** A receiver answers that 1,000 bytes were lost, and later that it took them. The sender reported that receipt, and so was billed. But it kept the refund, and could overdraw by as much.

**Cause.** A count could use up only what was open, or what had been given back on the home's word.

**Fix.** A count above all that was not called lost takes the refund back.

**Cost.** None. An honest receiver never sends one.

**Test.** `TestWhatAReceiverDeniesAndThenAdmitsIsSpentAfterAll`. It does not mend seed 5644, whose sender is never shown the higher count: see bug 218.
