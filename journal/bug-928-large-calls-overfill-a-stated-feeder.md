# Bug 928: G.711 calls took 128% of a stated feeder

**Found by** a model that tested calls from outside. It handed 32 calls of 200-byte packets to a shard that stated 2 Mbit/s. All were kept, where 65% of the link holds 15.

**Cause.** The budget went by a fading mean of past calls, which began at 80 bytes and first changed a second after a call's admission. By then all were in, and a budget that falls ends no call.

**Fix.** The mean is gone. Each place has its own rate: 50 a second of its first packet's size, and then what it sends. From level 5 the replicas swap their sums.
A reservation has had no packet, and one tick can give many places. So places of the last 1.25 s are taken back if their calls turn out too large. The outside case then keeps 15. Sparing one more for each replica left 17 or 18, which is 72% of the link.

**Failed tries.** Taking places back whenever the budget was exceeded ended new calls at a failover, when calls count twice for a moment. The budget must now have fallen since the place was given.
Taking small calls at their face value raised a simulated budget from 41 to 48, which is over 65% of the link once headers are counted. A mean below the usual is still steadied as before. One above it no longer is.

**Cost.** 56 bytes more for each call, outside the part that a frame reads.

**Tests.** `TestLargeCallsThatComeTogetherKeepToAStatedRate`, `TestSettledCallsBeyondAStatedRateTakeNoNewCallsPlace`.

**It came back.** On four processors beside other load, the outside case kept 15, 18 and 20 calls, where 19 pass. On two it kept 22 to 32, and 20 to 32 at 525b064a.

**The trace.** A model printed each place's age and rate, with three busy loops on the case's two processors. Three runs kept 20, 32 and 20 calls.
For seconds the calls' packets came at 15 to 70% of their pace, so the calls were measured as small, and the budget rose to 51. When they recovered it fell to about 20, but every place was older than 1.25 s by then.

**Second fix.** A place of any age is taken back, newest first, if calls have grown since it was given and the shard is a tenth over its budget.
With no such margin, callers who pause would lose a call at every swing of their mean. So calls that grow can keep 72% of a stated link, and one call more for each replica.

**Its test.** `TestCallsThatGrowLongAfterTheirAdmissionKeepToAStatedRate` printed "at 200 bytes it has 340 calls", where 151 fit.

**The outside case is still wrong beside those busy loops.** With the fix it kept 32, 32, 32 and 15 calls, and could not be set up in two more runs. Its control was right.
In the two that were not set up, calls came at a tenth to a quarter of their pace for 8 to 15 s. The case counts every call at its full pace, whatever its starved sender has sent. So its 128% may be its own error, but the three wrong runs were not traced.

**What is left.** A call that has changed replicas never loses its place for its size, and in those two traces many did change. `TestCallsThatGrowAfterAChangeOfReplicasKeepToAStatedRate` is expected to fail.
