# Bug 928: G.711 calls took 128% of a stated feeder

**Found by** a model that tested calls from outside. It handed 32 calls of 200-byte packets to a shard that stated 2 Mbit/s. All were kept, where 65% of the link holds 15.

**Cause.** The budget went by a fading mean of past calls, which began at 80 bytes and first changed a second after a call's admission. By then all were in, and a budget that falls ends no call.

**Fix.** The mean is gone. Each place has its own rate: 50 a second of its first packet's size, and then what it sends. From level 5 the replicas swap their sums.
A reservation has had no packet, and one tick can give many places. So places of the last 1.25 s are taken back if their calls turn out too large. The outside case then keeps 15. Sparing one more for each replica left 17 or 18, which is 72% of the link.

**Failed tries.** Taking places back whenever the budget was exceeded ended new calls at a failover, when calls count twice for a moment. The budget must now have fallen since the place was given.
Taking small calls at their face value raised a simulated budget from 41 to 48, which is over 65% of the link once headers are counted. A mean below the usual is still steadied as before. One above it no longer is.

**Cost.** 56 bytes more for each call, outside the part that a frame reads.

**Tests.** `TestLargeCallsThatComeTogetherKeepToAStatedRate`, `TestSettledCallsBeyondAStatedRateTakeNoNewCallsPlace`.

**Open again.** On four processors beside other load, the outside case kept 15, 18 and 20 calls, where 19 pass. On two it kept 22 to 32, and 20 to 32 at 525b064a. Not traced. Places are taken back only for 1.25 s, which is the first suspect.
