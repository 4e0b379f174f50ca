# A fourth review of level 5

A model that wrote none of it read the changes from 2e3075e0 to 9f1e69ac.
Its runs were Go tests in one process, so its counter-examples are leads. Spin was not run. All without a figure is by reading. [faults.md](faults.md) has each bug's present state.

## Counter-examples

| model, and what it leaves out | steps | result | control |
|---|---|---|---|
| `segments`: a refused segment | Under one reference, A2 comes without A1. B to E follow in order, with pauses of 10 s. | B1A2, C1B2, D1C2 and E1D2 are delivered. A listed splice of 1116 runs on too. 2e3075e0 does the same. | After a lone A1, B is right. |
| `guests`: the phone's own table | A phone asks 5,000 DNS questions, 50 a second. A day later a forger tries every port. | It pays at 28,232 ports of 28,232. The server is still answered whole. | At 4 a second, none |
| `keeping`: an answer's age | A second answer to a part waits 4 s in a paused phone's socket. | The phone drops its spare, on word from before a cut could be noticed. `settleSpares` ignores `waited`. | With no wait it is kept. |
| `superseding`: a second revision | A claims revision 5, and will publish 6. B's commit of 5 is logged, and gets 409. B pulls, and commits 6 within 3 s. | `Claim` grants it, so two files would be revision 6. Only `Claim` was run. A should claim both. | 5 is refused. |

`segments` also remembers every segment: a repeat behind 4,200 others was spliced. The fix of 1542 has since cured that case.

By reading, `guests` sends any list at once. The code sends 32 kbit/s of new lists, and none past 8,192 senders. `detours` loses no roll call, where the code's next comes after 5 s. `skews` gives no lease without the time, where the code does: that is the rest of 1261.
Nothing was found in `attestations`. `runs`, `deliveries`, `exemptions`, `rescues`, `backfill` and `crossings` were not compared with their code. `strays` has been withdrawn.

## Tests and checkers that changed

| change | was the old one wrong? | verdict |
|---|---|---|
| e2e69072: the tests of joining accept a report. | In part. Some scripts fit two senders. | **Rejected in part.** It is stricter on reports. But most senders with breaks, and the window of 1232, would pass with every text failed. They need a floor. |
| d8b929a3: DNS questions are spread over time. | Yes, it demanded 1541. | **Rejected.** The burst could have stayed, with the forger a minute later. That fails, as above. |
| 9f2010bd: a loss that a fault allows begins no outage. | Yes, it counted time in which nothing was sent. | Accepted |
| b7e5804a: a barred UE learns its cause later. | Yes, it demanded 1226. | Accepted for bars. The deletion in `TestAnIdleUELearnsOfItsEndAfterACutOfN2` got the same 1.2 s with no need. |
| 776: the second server is replaced by scripted replicas. | Yes, its two nodes could not speak. | Accepted, beside the new test on real processes. The test of one writer has only moved. |
| a6e76f7d: a living phone's text need not wait. | Yes, it demanded 1274. | Accepted. Order is still demanded. |
| 9c996201: no text is owed that was saved after its sender's deletion. | Yes | Accepted. It is stricter than at 2e3075e0. |
| 909: the phone now dials with `--emergency`. | Yes, it had no way to dial. | Accepted. The wait without it is 948. |
| 951, 1134, 1261, 1273, 1275, 1335, 822 | | Accepted. They demand as much or more. |

## Arguments for leaving a bug open

| bug | verdict | left to try |
|---|---|---|
| 1116 | Holds for its first row. The others could wait or be reported, as in 1471. Nothing excuses the later splices. | Let a pause end every reading that is out of order. Two lines did so, and stopped both runs. Of the two packages' tests only that of 1472 failed. So do it only where the reference is seen again. |
| 401 | Holds for a forger that sees the port. | Let a host that was answered whole for want of room lapse. |
| 776 | Holds for a stall, but not for a restart. | Grant and keep nothing for 30 s after a start. |
| 1274 | Holds for a UE, but not for a native phone. | Store spares too. Have the core say that the home has the part. |
| 1474 | Holds for the repeat, but not for a false `expired`. | Report a restored text's outcome as unknown. |
| 951 | Holds for the bound, but not for a false report. | The same outcome |
| 1261 | A choice. It weighs only refusing the lease. | Take a slow answer with its error bound, which still shows an hour's skew. |
| 892 | Holds: one of two must be misbilled. But this side overbills. | Write off a restart's last round, as for a cut. |
| 916 | The TON's holds. The flash SMS has had no attempt. | A setting for each application; a class |
| 999, 954, 1248 | Hold | |
| 480, 823 | The attempts were real. Eight failing seeds of 823 were not traced. | Trace them. |
| 397 | The attempt was real. | A correcting record, once the old core is heard |
| 375 | Holds. Its test was not run here. | |
| 1449 | Holds. A call had dropped. | |

## Costs

| fix | verdict |
|---|---|
| 1471 | **Worse than its bug for a sender that keeps order** under one reference. With breaks and no pauses, 725 texts of 2,400 fail, where 2e3075e0 delivered all. Only shuffled or alike texts gain. A failure is at least reported. |
| 1475 | Better than its bug. It is brief, and says what to send. |
| 401 | Better than its bug, since 1540 and 1541 were fixed. |

## What the README's known issues lacked

| bug | remainder | where it is |
|---|---|---|
| 1116 | A splice runs on, and a missing first segment begins one. | Nowhere |
| 401 | A busy phone's forger needs no port. The row says that it does. | `gateways.md` |
| 401 | A one-way stream that was asked for over TCP or SIP now stops at the plan's limit. | Its journal file |
| 377 | A new phone with over 8,192 guests sends no list either. | A comment |
| 1400 | Whoever hears the 5G-TMSI of a caller with no SIM can speak for it, at any edge. | `security.md` |
| 1420, 1423 | An RP-ACK is still lost with one datagram, or with its replica. Both are marked Fixed. | Their journal files |
