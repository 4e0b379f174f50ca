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

**Fix.** From level 5 a rescue holds all credit. At any level, a prepaid UE is told to go only once its target has the last state. `ANY_BALANCE` in `spec/rescues.pml` came first.

**Cost.**

- Every rescued prepaid UE has only top-ups until its old core is heard or retired: [bug 999](bug-999-credit-is-held-after-a-rescue.md).
- A prepaid UE's handover between edges has one more round trip in its gap. In ten handovers of the edge's test rig, the longest gap rose from 30 to 53 ms up, and from 49 to 52 ms down. No frame was lost.
- Its handover fails if the source is cut off in that round trip. It stays there.

**Tests.** `TestAUEWithAmpleCreditSpendsNoneTwiceAcrossItsRescue`, `TestAUEWithAmpleCreditSpendsNoneTwiceIfItsSourceIsCutOffInAHandover`.
Two scripts for the second passed without the fix: a cut at the Handover Command comes behind the last state, and one at the Handover Request fails the preparation. It now times the cut by a postpaid UE's handover.
