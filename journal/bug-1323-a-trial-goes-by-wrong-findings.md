# Bug 1323: a link's trial went by wrong findings

**Found by** a model that traced `thin-target.yaml` at a tenth of its size, with each replica's view of the link printed every 100 ms.

| how it showed | cause | fix |
|---|---|---|
| One replica proved the link thin. Another acquitted it, and went on to 169 calls where 115 fitted. 20 settled calls of 100 were unclear. | The link had filled slowly, so few of its calls were young enough to thin. The queue stood, and that counted as thinning in vain. | Once a sibling has ended its own queue so, a later round may thin older calls, the newest first. |
| A replica was cut to 73 calls where 115 fitted. | A queue early in the storm had measured room for 43. Every faint queue went back to that measure, though more calls had since passed whole. | Calls that pass whole for 400 ms raise it. |

Starting a round again when arrivals had refilled the link was tried too. No test showed a gain, so it was dropped.

**Cost.** None was seen. [Bug 1043](bug-1043-thin-links-still-overflow.md) has the runs.

**Tests.** `TestASiblingsProofLetsOlderCallsBeThinned` and `TestCallsThatHaveSinceFittedDisproveALinksLastRoom`.
