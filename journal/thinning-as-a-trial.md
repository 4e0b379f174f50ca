# Ending calls only while that helps

**Problem.** [Proving a limit](proving-a-limit.md) told a thin link from a stall by time alone. A [download](bug-924-a-download-ends-calls.md) and a [drifting delay](bug-925-drift-and-loss-end-calls.md) both last.

| option | verdict |
|---|---|
| Call a queue full only above 5% of loss (reasoned) | Not enough by itself. Many TCP connections lose more than that, and a lossless drift would still end new calls. |
| Take loss that comes before the delay's peak for random (reasoned) | It fails when the loss begins second. |
| Delete admission's measure, and leave it to the throttle | That keeps [no settled call](admission.md) clear. |
| Delete the throttle's cuts of voice | [Tried before](admission.md#what-was-not-deleted): some links have no serving shard. |
| Judge by whether the delivered rate holds (reasoned) | With ten calls and 5% of loss, a first step is about 1.4 deviations of the noise. It is used only to give up. |
| Judge by whether the queue drains | Chosen. Delay is measured far more finely than loss, and the throttle already judges its own cuts so. Both now go by one rule, `drains`. |

So two mechanisms remain. What went is the fading mean of calls' cost, and the limit that a queue set though it had thinned nothing.

## Keeping the storm

A wrong acquittal is costly: it gives twice the link's load back at once. `TestAStormOntoThinLinksHurtsNoSettledCall` judged each step, with a trace of what filled each link in each 100 ms. Each row adds to the one before.

| change | seeds that pass |
|---|---|
| Before | 7 of 8 |
| The trial, thinning enough from the start for the queue to drain | 4 of 8 |
| Each call's own rate. The old mean overrated these calls, which had hidden the next rows' faults. | 3 of 8 |
| [Leg 1 keeps off a primary that was thin](bug-1041-second-legs-overfill-thin-links.md), where a queue also counts if it rose in steps | 6 of 12 |
| A link goes back to its last room at the first sign of a queue | 6 of 8 |
| Deferred reservations keep to a pace; the first round thins only the excess | 13 of 16 |
| The last room is kept only if thinning helped. Otherwise it was often that of a queue of second legs. | 14 of 16 |
| Rounds go deeper until the delivered rate falls; calls stay young while the shortage lasts | 12 of 16 |
| A later round may thin older calls, if a fifth of all do not fit | 11 of 12 |
| Only calls admitted during a shortage stay young. The wider rule ended calls in 7 of 8 deaths of a node behind a busy card. | 7 of 12 |
| A cut waits for a steady mean, and a queue that drains away counts as helped | 10 of 12 |
| A queue that drains too fast rules out a cut for 2 s. Without that, another shard's download ended calls in 2 runs of 8; with it, in none of 32. | 6 of 8 |
| A long queue makes a route full whatever its jitter, and a full queue caps the mean at the calls | 16 of 16 |
| A queue is full only above 6% of loss | 15 of 16 new seeds |
| A long queue under a proved limit thins older calls too. Without that, emergency calls were unclear under 3 seeds of 16, against 1 of 24 before all this; with it, none of 24. | 12 of 12 |

The differences between the last rows are within chance. Each was made for a failure that a trace showed. What is left is [bug 1043](bug-1043-thin-links-still-overflow.md).

## Cost

`thin-target.yaml` was played at a tenth of its size, with links of 14 Mbit/s, under two seeds, in turn with the build before. Both builds kept all 100 settled calls clear, and about 290 calls in all.
Of those, 255 and 256 were clear, where 289 and 287 had been. The likely reason is that a later round thins calls which are then kept. The scenario has not been played at full size.

## Limits

A delay that falls by over 3% of the time that passes, just as calls are thinned, passes for a queue that drains.
Below level 5 an anchor cannot say that its queue drains. A link that is thin only towards the plane is then left mostly to the throttle.
