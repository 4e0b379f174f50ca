# Bug 893: credit that was written off for a dead gNB could not be used

**Found by** the model that fixed [bug 800](dead-gnb.md), and shown from outside by one that tested the edges. A UE had 90 kB in its balance, and was refused for good.

**Cause.** A core never lowers a spend, and the phone had told it that it had stopped.

**Fix.** Unproven bytes count as open, so the credit runs out only in the report that follows their proof. A write-off tells the edge that there is credit again.
That alone changed nothing: the request for a Status also stated the whole spend. Now an activation, a detach and the next attach all state only what is proven.
One seed of three still failed: the UE registered afresh before its gNB had answered again, and the unproven bytes were held for ten minutes. A new registration now writes them off if the gNB is down, as a move does. Thirty seeds pass.
Doing so at the end of every session was wrong: a bar behind a stalled gNB left delivered bytes unbilled, which `TestGNBsThatFail` showed.

**Cost.** The core hears of the end of a UE's credit up to 600 ms later. Its edge hears at once.

**Test.** `TestCreditThatRanOutInPacketsForADeadGNBComesBack`.
