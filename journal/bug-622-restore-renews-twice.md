# Bug 622: a restore renewed an allowance twice

**Found by** a model that put a plan's day off from the 1st to the 15th, on the 8th, and then restored a backup. A subscriber that had January's allowance got a whole new one, for December.

**Cause.** A backup has each subscriber's month, but not the months that a plan has begun. The restored plan began December, and the walk renews whoever has another month than its plan.

| option | verdict |
|---|---|
| Back up the plans' months | Each home has its own list, and a restore may deal subscribers to other homes. |
| Renew only those with an earlier month | After clocks had leapt years ahead, nobody would be renewed until then. |
| **A plan's first month also covers the next** | Chosen. A change of day or zone moves the month by one at most. |

**Test.** `TestARestoreRenewsNobodyWhoHasTheComingMonth`.
