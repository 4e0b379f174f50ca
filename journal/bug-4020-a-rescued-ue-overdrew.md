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

**A wrong guess.** A core's reading states the greater of the phone's figure and the home's, where the model has only the phone's. So a reading can repeat the home's word beside counts from before the phone heard it. That was first set aside as too narrow a race. It is the usual order at the end of the credit, where the core runs dry and saves a reading at once: 2 of 90 seeded runs overdrew, by 130 and 218 bytes. The hold now falls only when the phone has stopped, or once a smaller difference has stood for 15 s. The model does not have that. A second reader gave it the core's figure, and Spin then broke `never_overspent`. The 15 s closed that only if the next reading came in time.

## The 15 s are gone

A model developer of bills gave the model the core's figure, and the reading of a phone that has stopped, and tried these in it:

| option | verdict |
|---|---|
| No timer: the untold bytes fall only when the phone has stopped | Spin breaks `never_overspent`. A repeated figure can hide the gap before the hold has fallen, so the 15 s had that hole too. |
| A reading carries the phone's own figure beside its core's | Exact, but a new field from the meter through a log and a stream. Only reasoned. |
| The home believes only a figure above all that it has told | Spin breaks it. The allowance fell back to one at which the phone had once stopped, and that old word passed for new. |
| **That, and the untold bytes rise only as the rest of the hold falls** | It holds. The allowance then never falls for their sake. |

**Cost.** None: a hold has two fields fewer, and gives back at the first reading that is the phone's own. `TestARescuerIsNotTakenToKnowWhatOnlyItsCoreHasRepeated` fails with the timer.

## A gateway's count passed for the rescuer's packets (4197)

**Found by** a starved run of the widest outside case, in which a UE that was rescued twice could not spend its last 9,202 bytes. Its disks were gone, so that run itself was not traced. Seeded rescues in the edge's rig then left 2,092 bytes unspent in one of 90, and overdrew by a packet in four more.

**Cause.** A gateway's count runs on through a rescue, and the rescuer's books go back to the checkpoint. So the count was always above what the rescuer had sent, and it took every packet for delivered. A lost one was never given back. One that was on its way made the stated spend too high, which hid as much of the old edge's.

**Fix.** A standard UE's phone adds the excess to what it has sent and what was taken, and spends nothing for it. No format changes.

**The same for another phone's count,** which was believed only as far as the sender had sent. `TestWhatARescuedUESendsToAPhoneInVainIsNotSpent` left 9,008 bytes unusable. A phone that has had a predecessor now skips that excess too. A liar gains nothing new by it, since the home bills no more than was sent. What is lost before the receiver's first answer to a rescuer still passes for taken, for nothing tells it from the old edge's packets.

**Tests.** `TestARescuedUEThatGoesOnSpendingSpendsNothingTwice`, and `TestAUEThatIsRescuedAgainAndAgainSpendsJustItsCredit`, which has the seven seeds that failed. All of 160 then passed.
