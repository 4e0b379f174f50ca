# Bug 822: retiring a core dropped the calls that were moving to it

**How it was found.** In the audit's `shrinkage` schedule a cell was moving from a plane to `ground-3` as that began to drain. A call that had arrived was sent back to the plane, which had 0.7 s of cover left. `ground-3` was then its only cover, and refused it for 780 ms.

**Two causes.**

1. A phone that is told to go took any other core. It now takes only one that lasts at least as long as its own, and otherwise stays, as one does that hears no other.
2. `baton apply` drained a core whatever the coverage plans said. It now waits until no plan has a move to that core, and names the command that withdraws one. With an orbit it already refused a retirement that leaves a cell uncovered.

**Not chosen:** let a draining core take a phone that has no other cover. That is the whole cure, but the phone would have to say so in three messages, and `Refuses` is a rule of the log. It needs a level and a model.

**What is left.** A draining core still refuses a phone that comes by a move of which no core was told, or one that is announced after the drain began. `baton drain` does not look at the plans.

**Tests.** `TestACallDoesNotLeaveADrainingCoreForOneThatIsSetting`, in which the call was silent for 2.1 s before, and `TestACoreIsNotDrainedWhilePhonesAreToMoveToIt`.
