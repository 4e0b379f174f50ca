# Bug 999: credit is held after a rescue

**Found by** the audit's schedule `edge_cores`: [its runs](bug-947-what-the-audit-still-fails.md). The fix of [bug 1335](bug-1335-ample-credit-is-spent-twice.md) widened it to every balance.

**How it shows.** A prepaid UE is rescued, or registers afresh. While its old core is away it can use only top-ups. After that, what the core had carried and the edge had not reported stays held for 10 minutes. No credit is lost.

## What no core can do

**The first part.** Take two runs with a plane that is cut off. In one the UE spends its whole balance on board, which `cut_off` promises that it may. In the other it spends nothing. It then turns up elsewhere.
A standard UE carries no count, so the home has the same inputs in both. Any byte that it allows in the second is an overdraft in the first. To split the balance beforehand only moves the wait to the UE that stays.

**The second part** is the same with an edge in the plane's place. Its core knows what it sent there, and not what the edge passed on. A dead edge and a cut-off one look alike, and the second will have those bytes billed.

So a home has three choices for those bytes: hold them for ever, which takes credit whenever an edge dies; free them at once, which overdraws at every cut; or free them after a time, which overdraws only after a longer cut. It takes ten minutes.
Not to charge a count that comes later would hide the debt, and the UE would still have had more than it paid for.

Both are now in the limits. `TestARescuedUEHasOnlyTopUpsUntilItsOldPlaneIsHeard` and `TestWhatADeadEdgeHadNotReportedIsHeldForTenMinutes` hold their bounds.
The second argument does not reach an edge that comes back with no memory. That could say so, but no longer knows which sessions it had, so the hold runs its ten minutes.

## When the old edge lives

The audit failed on this in two runs of four: a UE ended with 22,718 bytes that it could not use, and another with 2,803. Both old edges had been back for most of a minute.

| held | now released by |
|---|---|
| Downlink that no report had acknowledged | The old edge's *last word*: one more count in the late report that has its final figures. The home then passes over that epoch's figures. |
| A rescued UE's uplink to gateways | The round of reckonings, as for a session that has ended. The hold takes a new number when the rescuer wakes, so that no earlier round counts. |

`spec/rescues.pml` has both. An edge has no last word for an epoch whose packets another edge may have taken, or while some are unproven. Those holds still take 10 minutes.

**Cost.** One more late report when an edge loses a prepaid UE's session.

**Test.** `TestAUEHasAllItsCreditBackOnceItsOldEdgeIsHeard`. Its three cases printed that 5,192, 7,832 and 9,064 "bytes are held".

## At level 6

Two more holds end early.

| held | now released by |
|---|---|
| Downlink of an edge that has restarted | Its last word. Its records have every packet that left it, and now also say whether another edge may have taken some. |
| Uplink that another phone has taken, though the old edge never heard so | The receipts. No more is held than has been sent to phones and not billed, as for a session that has ended. |

The first is a fourth case of the test above, and the second is `TestARescuedUEHasNothingHeldForWhatAnotherHasTaken`.

## An attempt that failed: let replicas name the silent receivers

What is left is uplink to a phone that never arrived. To the home that looks like uplink which a phone has taken, just before it lost its cover. Only the receiver can tell them apart, and the sender that would ask it has gone.

But a replica now tells a sender's home when its phone's report is overdue, [for the record's date](bug-397-usage-dated-on-arrival.md#bug-2290-the-same-for-the-phone-that-sent-those-packets).
So once every core has reckoned, the home could hold only what such receivers may have: `paths/trust-replicas-to-name-silent-receivers.patch`.

| story | today | with the patch |
|---|---|---|
| 4 s of a call into a cut, and a rescue | 17,600 bytes held for 10 minutes | None held after a minute |
| The receiver fades, and the sender is killed | No overdraft | No overdraft |
| The receiver's replica is killed too | No overdraft | 300,000 bytes bought 317,880, in four seeds of four |

A replica keeps that knowledge only in memory for a second or two, so the absence of its word proves nothing. The attempt trades a delay for a wrong answer. `TestWhatASilentReceiverHasTakenIsNotSpentAgain` has the last two rows, and stays.

A sound fix needs the receiver's own word. The rescuer could close the flows of its checkpoint, but that lacks any that began in the cut, and nobody could tell the home that the list is whole but an old edge that lives. That was only reasoned.

## Other ways, none of them built

| option | what stands against it |
|---|---|
| A cut-off core counts only what it can send | It sends to an anchor that it does not hear, since a cut may be one way. So it never knows that a packet went nowhere. |
| The patch above, but only if every core says that no replica has restarted | The word about silent receivers was made to date a record, and bounds nothing. A tab keeps eight, takes the greater of two legs' figures, and drops one at any later receipt. Each of those would be an overdraft. |
| The sender's anchor says how much it has passed on | It would have to count each session's packets, and to vouch for its own memory. It would not cover a loss beyond it. |
| The old core's figure names its one receiver, and the rescuer closes that flow | This is sound, and needs no living old edge. It takes a new kind of count, and changes in the meter, the tab and the phone. It leaves flows that began in the cut, several receivers, and sessions that have ended. The audit's case was one of the last. |
