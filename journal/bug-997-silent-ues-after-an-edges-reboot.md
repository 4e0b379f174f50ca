# Bug 997: silent UEs could not be reached after their edge had lost its memory

**Found by** the audit, once a model had taken out an excuse ([bug 941](bug-941-audit-rules-that-could-not-fail.md)).

**How it showed.** Four UEs had no downlink for 5 to 14 s, on full processors. By their records:

| UE | what happened |
|---|---|
| 359, in `edges` | Its edge lost its memory. It needed two packets of its own to learn that, which fits [bug 897](bug-897-an-edge-vouched-for-lost-connections.md). |
| 604 | Its context had moved to an edge that did not cover it, and that edge was then cut off. |
| 214 and 328 | Each lost two packets, 14 s and 7 s apart, and was sent none between. The first of each is not traced. |

At seed 21 of `edges` a UE had no downlink for 17 s, until it sent a text. Its context had moved to the edge that then lost its memory, while it was under another.

**Cause.** An edge with no memory had no 5G-TMSI to page, and no key to speak under. A UE that sent nothing learnt at its periodic registration, within an hour.

| option | verdict |
|---|---|
| A copy of every context on another machine | It would keep the sessions too, but is a standby for an edge. |
| Contexts on disk | Keys at rest, and a sync before each NAS message, or a NAS COUNT is used twice |
| The 5G-TMSI at the core or the home | A log entry for each page, since each renames its UE |
| A 5G-TMSI that follows from the address | It could not change, so the UE could be tracked. |
| **The 5G-TMSIs alone on the edge's disk** | Chosen. A page needs no key, and the UE's answer gets 5GMM #9. |

The loop keeps the list as eight bytes for each resident, and hands a copy to a goroutine at most every 20 ms. A mapped file would have let a hung disk stop the loop.

**Cost.** A sync a second while UEs come and go. After a reboot, a UE that has gone on elsewhere under the same name is woken once for nothing.

**What is left.** A machine that loses its disk too, and the last second's names at a power cut.

**Tests.** `TestASilentUEIsReachedOrToldAfterItsEdgeHasLostItsMemory`, `TestTheNextProcessReadsTheLastListOfNames`.
