# Faults that were only read, or seen and not traced

This page once had 79 rows, from the journal and the limits of 0.6.0. Each was gone through again, with the leads of the [third](third-check-of-level-5.md) and [fourth](fourth-check-of-level-5.md) checks of level 5.
A row with a number has gone from here if [faults.md](faults.md) has it as fixed, or it is a [known issue](../docs/known-issues.md) or a [limit](../docs/reference/limits.md).

## What could have been a wrong answer

| fault | verdict |
|---|---|
| A saved SMS was refused as a repeat | Real. Fixed as 2630. |
| The keys of a refused PUT stayed on disk | Real. Fixed as 2631. `baton replace` now says that the disk which it sets aside has keys. |
| A delivered text might be reported as expired by the SMPP server | Real. Fixed as 2632. |
| `text smpp` learnt of revocations only from its directory | Real. Fixed as 2633. |
| `subscriber add` echoed a misplaced key | Real. Fixed as 2634. |
| A billing job called a renewal a revocation | Its message now says both. |
| A text that was saved after the ground was lost vanished at a restore. An overloaded storm counted 11 texts as lost. A phone's own report repeated a number of its inbox. | That code is gone: [only the home saves a text](texts-are-saved-at-the-home.md), and only it makes reports. |
| Credit that was billed and not drawn, and debts at an expiry, in the fourth check's last run | Bytes were then charged by a guessed date. [They no longer are](rating-versions.md), and [a later check](first-check-of-level-6.md) found no credit lost or doubled. |
| Two bills were 7 and 16 bytes short after a gateway's death | Within the limit of 100 ms |
| A paged UE answered no ping, and was billed. What a firewall drops is billed. A home's wrong clocks misdate usage. | Limits, each stated |
| An honest phone at 80% radio loss is named a cheat | A limit, now stated. It changes no bill. |
| 388: a phone that only received spent credit again | 500 simulated seeds did not show it after the fix of 362, which would explain it. It was not tried again. |
| 791: an edge that is behind and cut off delivers under an old epoch | Fixed by 1280: no packet is delivered after waiting a second, which is how long a rescue waits to begin. |
| An edge tries to rescue a UE that a third has claimed | Only read. The home gives out every epoch, so a try can cost time and no more. |
| 126 usage records stayed in outboxes after a peak | Late, and not lost: an outbox keeps a record until its home has it. In a later try 97 nodes of 97 ended empty. |

## Seen and not traced

On crowded processors, OpenAirInterface's UE [once had a gap of 1.8 s, and once was not paged](verdicts-of-the-release.md#after-the-last-change-of-code).

These cost time or packets. "Only read" means that no test shows it. The others have mostly not been tried again.

| bug | fault |
|---|---|
| | On 272 machines a phone was unserved for 5.9 s |
| | 3,437 phones were stranded beside a paused node's plane |
| | An import into 300 cores stood still for six minutes |
| | `tidewater-uneven` dropped 31,609 calls before 0.5.0 |
| | UEs lost their sessions with a cut-off or dead edge. 996 and 1160 show two causes, which may not be all. |
| 385 | Two phones lost a quarter of their uplink beside a lossy leader |
| | A queue that rises in steps is not reported |
| 510 | Idle moves end late at 30% loss on crosslinks |
| 222 | A replica knew no leader for 90 s after an overload |
| | A text had no report after a second |
| | A phone and a UE failed the audit's roll call in `edges`, seed 1, on two full processors |
| | `credentials revoke` takes 28 s while a ground node is paused |
| | An idle phone twice missed pings for 2 s, 40 s after a machine's loss |
| | Standard UEs had silences, lost downlink and failed handovers on crowded processors, and none on processors of their own |
| 383 | Only read: an election that outlasts a window drops the call |
| 612 | Only read: an unheard gateway drops a new pool's packets, and one that restarts with no home is not ready |
| 394, 505 | Only read: clock steps that cancel make old datagrams young, and a fast clock costs second legs |
| 392 | Only read: messages take 2 s behind a policer, and nothing throttles the radio |
| 3301 | In three runs with 8,000 to 14,000 UEs, one to three registered 15 s late. They were among the first, under a second after their edge had started. It may be a gap in the fix of 2980, between a registration's end and the request for a session. Twelve shorter trials did not show it. |
