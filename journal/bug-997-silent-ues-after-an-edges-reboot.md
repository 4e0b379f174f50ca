# Bug 997: silent UEs cannot be reached after their edge has lost its memory (open)

**Found by** the audit, once a model had taken out an excuse ([bug 941](bug-941-audit-rules-that-could-not-fail.md)).

**How it showed.** Four UEs had no downlink for 5 to 14 s, on full processors. By their records:

| UE | what happened |
|---|---|
| 359, in `edges` | Its edge lost its memory. It needed two packets of its own to learn that, which fits [bug 897](bug-897-an-edge-vouched-for-lost-connections.md). |
| 604 | Its context had moved to an edge that did not cover it, and that edge was then cut off. |
| 214 and 328 | Each lost two packets, 14 s and 7 s apart, and was sent none between. The first of each is not traced. |

**What is open.** An edge with no memory has no 5G-TMSI to page and no key to speak under. A UE that sends nothing learns at its periodic registration, within an hour. Only a copy of every context on another machine would mend that.

**Test.** `TestASilentUEIsReachedOrToldAfterItsEdgeHasLostItsMemory`, which is expected to fail.
