# The answer to one repeated request held back all the others (4361)

**Found by** a model developer of the loop, whose `quick-storm` moved its last idle UEs 6 s after their window, with edges that were not full. A model developer of procedures found this by reading, and showed it in the edge's rig. It came with the fix of [3260](bug-3260-a-slow-home-was-given-more-work.md), and was never released.

**Cause.** An edge repeats no request for a secret while its home is still answering earlier ones. It took the answer to a *repeat* for that too. So when many requests had been lost together, the first to be repeated held back the rest for 1.5 s, and their next turn was 2.8 s later. Each round let a few through. Moves no longer begin again after 4 s, so nothing else ended that.

**Fix.** Only the answer to a request that was sent once counts, and for 1 s. After a cut of 5 s, 600 moves end within 4 s, where they took 26.

It was not shown that the storm which was seen had lost any request. Two replays on 16 processors lost none, and still took 6.1 and 8.1 s: the target shared too few steps among its threads, and signalling got its least share. With that changed too, one took 4.0 s and stranded nobody.

**The same mistake elsewhere.** That fix also took away the timer by which a target asked for another secret. If its grant was withdrawn twice in one attempt, it would have waited for 30 s. It now asks after eight requests for the offer, which take 5.5 s, or 1.5 s for a call. That case was only reasoned, and has no test.

**Test.** `TestTheAnswerToOneRepeatedRequestHoldsBackNoOther`.
