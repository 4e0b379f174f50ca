# Bug 822: retiring a core dropped the calls that were moving to it

**How it was found.** In the audit's `shrinkage` schedule a cell was moving from a plane to `ground-3` as that began to drain. A call that had arrived was sent back to the plane, which had 0.7 s of cover left. `ground-3` was then its only cover, and refused it for 780 ms.

**Three causes.**

1. A phone that is told to go took any other core. It now takes only one that lasts at least as long as its own, and otherwise stays, as one does that hears no other.
2. `baton apply` drained a core whatever the coverage plans said. It now waits until no plan has a move to that core, and names the command that withdraws one. With an orbit it already refused a retirement that leaves a cell uncovered.
3. A draining core refused every resumption. So it stranded a phone that came by a move of which no core was told, and one of its own that had lost its radio for long. It now resumes a native phone. Its beacons still send phones to any other core, and it tells one that it has taken to go.

It had been thought that the phone must say that it has no other cover, in three messages, and that `Refuses` is a rule of the log. Neither holds. A phone resumes only when it has lost its core, and no entry's effect depends on the drain. So the fix has no new message and no level.

| option | verdict |
|---|---|
| Say READY to handovers too (reasoned) | Idle phones hear no beacons, so they would come though they had a choice. Two draining cores would pass a phone to and fro. |
| Resume phones at a retiring core to the end (reasoned) | One that came between the last check and the removal would leave its usage behind. So such a shard takes phones only while it still serves some. |
| Resume standard UEs too (reasoned) | A gNB would never be refused, and so never try another core. |

**Cost.** The call comes by a surrender and a resumption, at the end of its window. In 16 plays, half of them with a retune, none was silent for 300 ms.

**What that left.** A retiring shard that was already empty took nobody: see below. A draining core takes no attach, and the audit's cells still turn back from a retiring core.

**Tests.** `TestACallDoesNotLeaveADrainingCoreForOneThatIsSetting`, in which the call was silent for 2.1 s before, `TestACoreIsNotDrainedWhilePhonesAreToMoveToIt`, and `TestADrainingCoreTakesACallThatHasNoOtherCover`.
`TestADrainingCoreTakesNoPhoneThatHasOtherCover` and `TestARetiringCoreTakesNoPhoneOnceItIsEmpty` hold the limits. Each passed 8 seeds of 8.

## Standard UEs

A gNB does not say whether a UE has other cover. So a draining core refuses a UE at first, and takes it if it is asked again at least 200 ms later. That needs no message and no level.

**Cost.** A gNB that has a choice, and only ever tries its best cell, gets its UE in too. The drain then waits for that UE.

**Test.** `TestADrainingCoreTakesAStandardUEThatHasNoOtherCover`, in which the call is never silent for 300 ms. Without the fix its UE is not "served by core 4".

## An empty core

A shard could not tell how near its removal was, so it shut as soon as it was empty. That could be long before: while another shard of its core drained, while a ground core's subscribers moved, or after `baton apply` had been interrupted.

`baton apply` now says so. Once every retiring core is empty and all has moved, it sends a *last* drain, and waits again for the shards to stay empty for 4 s. Only that drain brings the old rule into force. So a phone that arrives before it holds up the removal, as one that had stayed would. Below level 6 every drain counts as the last, so old logs and snapshots mean what they did.

`TestARetiringCoreThatIsEmptyTakesAPhoneThatHasNoOtherCover` now passes. `TestARetiringCoreTakesNoPhoneOnceItIsEmpty` demands what it did, after a last drain.
