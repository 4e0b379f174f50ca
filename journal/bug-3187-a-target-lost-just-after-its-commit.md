# Bug 3187: a UE lost its session if its target was lost just after the commit

**Found by** the simulation, once. It was thought to need a death within 15 ms. In the edge's rig any death in the first 200 ms did it.

**Cause.** The commit wakes a new epoch, and the home then refuses every copy of the source's. The target's first copy waited 200 ms for further changes, as any does.

| option | verdict |
|---|---|
| The source keeps its last state as a copy | The home refuses it. If it did not, an edge that the UE has left could take it back. |
| **The first copy leaves in the turn of the commit** | Chosen. The phone has the new epoch by then. |

That copy can still be lost with its edge, if it waits behind a long queue for its keeper, or if the edge dies between two datagrams of one turn.

**Cost.** A handover's target seals that copy in the turn of its commit, and not 200 ms later.

**Test.** `TestAUEKeepsItsSessionThoughItsTargetLosesItsMemoryJustAfterItsMove`. All 14 of its deaths lost the session before.

## Bug 4168: the same after a new name (open)

Looking for the same mistake showed it after a registration and after each new 5G-TMSI: for 200 ms no keeper has a copy under that name.

| option | verdict |
|---|---|
| Send that copy at once | The changes that follow need a second. Every page would cost two copies, which `TestAPageCostsAKeeperOneCopy` forbids, at edges that already page too slowly (671). |
| The last copy has the next name too, and is withdrawn late | It adds no copy. It needs a second standby in the UE's record, and a page under that name would give it away. Only reasoned. |

`TestAUEKeepsItsSessionThoughItsEdgeIsLostJustAfterItsRenaming` shows it.

## The rest of it: a commit that waits

Seed 41 of `TestConditionalSeeds` began to fail at 80e5f72d. A target with no mirror was killed 17 ms after Handover Notify, and six seconds later the UE was refused with cause #9. A model developer of bills traced it.

| time | what happened |
|---|---|
| 5.009 | The target hears Handover Notify. It lacks the last state, so it tells the source that it has the UE, and waits. It sends no copy, since it has not committed. |
| 5.026 | It is killed. |
| 5.035 | The source reads that word, lets the UE go and withdraws its copy. No edge has one now, though the home would still take the old epoch. |

So the window was the whole wait for a last state: a round trip, or up to 800 ms beside a slow source. The first fix had dated the first copy from the commit. It must be dated from the word that makes the source let go.

| option | verdict |
|---|---|
| The source only freezes at that word, and lets go at a second one, after the commit | The end marker follows the source's letting go, so a late last state would lengthen the gap by as much again. Only reasoned. |
| The source keeps the last state as a copy of its own | It too needs a second word, to drop that. Only reasoned. |
| **A target that waits sends its keeper the source's latest state** | Chosen. No message or record changes. |

**Cost.** One more copy, in each handover whose Handover Notify comes before its last state.

**Test.** `TestAUEKeepsItsSessionThoughItsTargetDiesAsAConditionalHandoverEnds`, now a story in the edge's rig. Seed 41 is back in the sweep.
