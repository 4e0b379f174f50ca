# Bug 591: an overloaded gateway that is cut off and then dies leaves too much unbilled

**Open, and not traced.** It showed in one play of `TestLoadedSeeds`, when a few more bytes in the homes' snapshots had dealt the seeds anew. No plan had an allowance.

The gateway's card had 1.2 times its work from 4.58 s. Its links out were cut at 6.19 s, and it was killed with its slate at 6.65 s. One phone's bill then lacked 1,560 bytes of uplink, where the checker excuses 1,260.

Admission dealt the seeds again, and none of the usual ones shows it now. That is no fix. It needs a scripted test of those three faults.
