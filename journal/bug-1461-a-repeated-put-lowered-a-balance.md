# Bug 1461: a repeated PUT with `replace` lowered a balance by its allowance

**Found by** a model that tested from outside, and saw 22 GB become 12. The fix of [bug 865](bug-865-a-replaced-balance-is-kept.md) caused it, so no release has it.

**Cause.** A first balance gets the allowance on top, and one that replaces another includes it. So a repeat of one request had the second meaning. That also held for a PUT that made a postpaid subscriber prepaid.

| option | verdict |
|---|---|
| With `replace`, a first balance includes the allowance too | Programs that follow the manual of 0.6.0 would give less credit, or be refused. |
| Either meaning counts as unchanged | That was bug 865. |
| **The row remembers that its balance came from such a request** | Chosen. Until a balance is set again, a PUT that gives the lasting credit which it has is a repeat. |

**Cost.** One flag in a row, from level 5. A backup does not have it. Once lasting credit has been spent or added, a repeat replaces the balance, as it asks: only an `Idempotency-Key` prevents that.

**Test.** `TestARepeatedPUTWithReplaceKeepsTheFirstBalanceThatItGave`. Without the fix both cases printed `request 1 gives 12, and leaves 12, not 22`.

**Still open.** That cost is a fault. `TestARepeatedPUTWithReplaceKeepsALaterTopUp` prints "the repeat leaves 12 of 27". It does not play the restore.

## A key, and no guess

No figure can tell a repeat from a new request, once the balance has moved. So from level 6 a request that would replace an existing balance needs an `Idempotency-Key`, or gets 428. The API marks the row, and the home refuses it: a check at the API's own look would let two copies both see a postpaid subscriber. Refusing every `replace` with no key would have broken the first request too, and those that only bar.

The flag is left to level 5. So the same figure under a *new* key now replaces the balance, as it asks, where the flag had taken it for a repeat. `TestARepeatedPUTWithReplaceKeepsALaterTopUp` now goes through the API.

## A lead of the same model's that is no fault

Bytes that arrived just after a change of plan made no notice. Bytes that were carried before the change are charged to the month that it ended. A notice of 80% would then be untrue, with the whole new month left.
`TestAtAChangeOfPlanOnlyTheNewMonthsBytesMakeItsNotice` shows that, and that bytes from the change's own millisecond do make one. It plays only the home, and has never failed.
