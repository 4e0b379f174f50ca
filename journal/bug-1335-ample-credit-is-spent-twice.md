# Bugs 1335 and 1460: a UE with over 64 MiB spent credit twice

**Found by** a model that read [bug 996's fix](bug-996-a-ue-with-little-credit-is-not-rescued.md). The one that fixed it found 1460, where the same threshold was used. 0.6.0 has both.

| bug | how it showed | its test printed, without the fix |
|---|---|---|
| 1335 | A UE with 65 MiB sends 4.8 MB on board a plane that is cut off, is rescued, and spends its whole balance before the cut ends. | `its balance is -4799224` |
| 1460 | Its source is cut off just as it commands a handover. The target goes on from the snapshot, and spends the whole balance. | `its balance is -16072` |

**Cause.** From 64 MiB up, a successor could go on from an old state. That figure was meant to exceed what a UE spends before its home hears from the old edge. A cut has no such bound.

| option | verdict |
|---|---|
| The home grants an edge half of what is left, and holds only that at a rescue | A UE that stays at a cut-off plane would stop at half its credit, against `cut_off`. A fast download would stall at each grant, with no fault at all. Not built. |
| A blind target keeps a reserve, and its source spends no more than that | Only the source can release the reserve, so a dead one strands it. Not built. |
| **Delete the threshold** | Chosen. A prepaid UE is treated alike at any balance, and as a native phone that has lost its memory is. |

**Fix.** From level 5 a rescue holds all credit. `ANY_BALANCE` in `spec/rescues.pml` came first.

**Cost.**

- Every rescued prepaid UE has only top-ups until its old core is heard or retired: [bug 999](bug-999-credit-is-held-after-a-rescue.md).

**Tests.** `TestAUEWithAmpleCreditSpendsNoneTwiceAcrossItsRescue`, `TestAUEWithAmpleCreditSpendsNoneTwiceIfItsSourceIsCutOffInAHandover`.
Two scripts for the second passed without the fix: a cut at the Handover Command comes behind the last state, and one at the Handover Request fails the preparation. It now times the cut by a postpaid UE's handover.

## The fix of 1460 was undone

At first every prepaid UE was told to go only once its target had the last state. That passed the test, and added 23 ms to a gap in the edge's rig. In `standard-storm`, whose faults slow that round trip, it took gaps close to the 300 ms that drop a call.

| build | gap p99.9 | calls dropped |
|---|---|---|
| The commit before it | 60 ms | 0 |
| That commit | 156 ms | 0 |
| With all later fixes, four runs | 186, 217, 218 and 2,474 ms | 1, 0, 0 and 1,271 |

That is worse than the bug, which takes a cut within one round trip and a UE that spends over 64 MiB during it. The overdraft is what the source spent after its snapshot. It is billed, and stays as a debt.
The 1,271 are probably [bug 1511](bug-1511-the-standard-storm-collapses.md), which also shows with the threshold back.

[A reserved slice](reserved-slices.md) has since fixed it.
