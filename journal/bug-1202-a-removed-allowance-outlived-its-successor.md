# Bug 1202: a removed allowance outlived its successor

**Found by** a model that tested the core from outside. 0.6.0 has it too.

**How it showed.** A plan of 200,000 subscribers lost its allowance of 1 GB, and the next request gave it 5 GB. 45 of 200 sampled subscribers kept the 1 GB.

**Cause.** A removal forgets the plan's months, and starts a walk over the rows. The new allowance began the same calendar month again. A row that the walk had not reached still had that month, and so seemed renewed.

| option | verdict |
|---|---|
| Have the walk renew every row, whatever its month | A subscriber who had joined meanwhile would be renewed twice. |
| Number each plan's allowances, in every row | A new field in rows, parcels and backups, which all homes must agree on |
| **Begin no first month until the removal's walk has ended** | Chosen. The leader proposes the month again every half second anyway. |

**Cost.** After a removal, a first allowance of any plan waits for that walk. It takes level 5.

**Test.** `TestAnAllowanceThatFollowsARemovalAtOnceReachesEverySubscriber`.

The finder's script was right three times, and so was its control.
