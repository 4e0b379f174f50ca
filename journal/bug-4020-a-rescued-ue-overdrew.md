# Bug 4020: a rescued UE that had a top-up overdrew

**Found by** a model tester of the whole system, twice: by 500 and 3,237 bytes, after gateways' reboots, a cut beyond the lease, a top-up and a rescue. It was not traced.

**Cause.** Only the top-up and the rescue matter. A rescuer goes on from a checkpoint, so its spend lacks what the old edge spent afterwards. The home tells it the session's spend, which it merges by maximum. That figure rests on the rescuer's last reading. Whatever the rescuer has spent since that reading hides as much of the old edge's spend, for good. The next correction is late by as much again.
With all its credit held a rescuer spends nothing meanwhile, so the merge is exact. The model of rescues left top-ups out, and took the spend for a sum.

In the edge's rig a steady download overdrew by 2,320 to 4,536 bytes in each of five such runs.

**A wrong first try.** The test passed when the top-up came just before the rescue, since that is held with the rest.

| option | verdict |
|---|---|
| A rescue begins a credit version, so that the old edge's counts stay apart | Exact, and the cleanest. But a new version drops the figures that the hold rests on, and the old edge would hear of it too. It means rewriting the hold. |
| The rescuer reserves a slice, as after a handover with no last state | It does not know when the old edge has spent less than one round trip's worth, so it would always reserve, and pause for 14 s at the end of its credit. |
| **The hold keeps what the home knows to be spent and the phone has not stated** | Chosen. A phone that has stopped catches up exactly, and gets the rest. |

**Fix.** From level 7 a rescue's hold keeps that difference as it falls, up to what it has given back while the rescuer could spend. Each reading of the owner revises it. The profile says that credit is held, so the edge keeps the PDU session at the end, and a phone that is told of more spend reports that. `spec/rescuers.pml` is the model.

**Cost.** Four more fields in a hold. Such a UE's last few kB come after a pause of a report or two.

**Left.** A core's reading states the greater of the phone's figure and the home's, where the model has only the phone's. The hold could end early if a reading fell between the home's word and the phone's hearing it, and the UE had begun to spend within that moment. That was only reasoned.

**Test.** `TestARescuedUEThatGoesOnSpendingSpendsNothingTwice`.
