# Bug 223: checks that could not fail

**Found by** a model that read the manual's caveats and the checkers.

| the check | why it could not fail | fix | test |
|---|---|---|---|
| The simulation's `revocation` | Its lease is 5 s, which is also the promise. A core that heard nothing stopped in time by expiry. | Scripts with a lease of 10 minutes bar a call on board, beside seven kinds of fault at a node of the home or the owner. | `TestABarNeedsNoLeaseToRunOut`; `TestALongLeaseShowsABarThatNeverArrives` shows that it can fail |
| The lab's `cut_off` and `atomic_handover` | Any fault at any node of a cut-off core excused the rest of the cut. That dated from before a node could take a sibling's lease. | Only a shard whose nodes were all dead at once is excused. | `TestOnlyAWholeRestartCostsACutOffCoreItsLease` |
| Every deadline of the lab's, under a cap on a radio | A cap was taken for a queue of 1 s, and 500 ms makes a radio too bad to judge. The queue holds 100 ms. | The checker uses the links' own figure. | `TestACapOnARadioExcusesNoLateBar` |
| `TestDoneMeansDurable`, and races in `phone/tunnel` | CI had no `strace`, and ran no race detector there. | `.ci/run` has both. | |

The stricter checks found nothing in the product. The scripts passed 60 seeds each. With real processes, a cut-off plane served through three restarts of single nodes,
one with an empty disk, and 100 calls were barred or moved in time under a cap of 6 Mbit/s.

**Considered.** Excusing a cap only when it is below the traffic offered. The history has no such figure but the nodes' own counters, which the checker does not trust.
So a scenario that starves a radio of even its signalling now fails.

Longer leases among the random seeds would need the checker to say when an owner is "in reach" under loss and delay. The scripts avoid that question by striking one node.

**The audit at its own size** had failed for want of processors. It now sizes its load to them, and says when it could not judge: see [audit.md](audit.md). Its 4,400 phones need 16, and were not run again for this.
