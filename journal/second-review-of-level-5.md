# A second review of level 5

A model that wrote none of it read the changes from 525b064a to 72a9fba7: what tests and docs now allow, the Promela models, and the arguments that no fix is possible.
Its runs were Go tests in one process. None used real processes, and Spin was not run. The rest is by reading. The last section goes on to 37a50e14, and [faults.md](faults.md) has the present one.

## Counter-examples

| bug | steps | result | control |
|---|---|---|---|
| 1330, caused by the fix of 1261 | A plane's clock is 40 days ahead, and the skew is logged. The clock is set right. The leader's readings of its home are cleared, as a restart would. It saves a record. | Dated 40 days early, since the logged skew still applies | With the readings kept, exact |
| 1331 | N3 is cut for 400 ms, and the edge's socket overflows once meanwhile. | 21,120 bytes are billed for 17,600. An overflow excuses every missing answer. | 17,424 |
| 1332 | A UE's first text, a, lies in a silent plane. It registers afresh and sends b, and then again and sends c. | Delivered as c, b, a. With no earlier SMS, `gapBefore` sees a gap only for a sender's only run. | b alone waits. |
| 1333 | A phone saves a, restarts, and saves b, both at a cut-off core. c reaches the home, and waits for two hours. Then a comes. | a is delivered after c, with no report. `giveUp` notes a predecessor only if the run's first part has come. | With b at the home, a is `overtaken`. |
| 1334 | An emergency caller talks and falls silent. Then its anchor is cut off. | It hears none of the centre's 50 packets, from 5 to 15 s later. Only uplink opens a detour. | With no cut, all 50 |

## What the models leave out

| model | left out |
|---|---|
| `skews` | All that a leader logs before its first answer, which in a cut is everything (1330). |
| `runs` | It has every new run of a UE wait. The code waits only at a gap in TP-MRs (1332), never for a first TP-MR of 1, and for three former cores. It gives up only where one text is missing (1333), and never for a UE (1273). |
| `detours` | Each change of a link clears `spoken`, so `answered` says nothing of a listener (1334). All cores agree that the anchor is away, and the plane hears the lowest ground shard. In the code, a plane that hears only a higher one, which has lost the gateway, is not passed to a lower. |
| `deliveries` | `TAKER` is the same step as `ELECTION`, and so adds no state. It fits the code. No counter-example. |
| `rescues` | Its code was not written yet. The old core always answers, and its figure is exact. No gateway counts uplink, no balance is set, and no UE is rescued twice. All credit is held until that answer, so a UE whose plane is cut off too would keep its session and have no data. |

## Tests and checkers that accept more

| change | was the old one wrong? | is the new one as strict? |
|---|---|---|
| b1ee4a1f: 200 for a repeat, and not 503 | Yes, it demanded bug 883. | Stricter: the version must not change. |
| d764d10e: the story of a dead gNB without Echo is gone. | Yes, it demanded a bill for lost packets. | Yes. But a gNB that answers nothing is now served free, which is listed as a bug. Its test of short cuts allows two rounds unbilled for each, and no byte too many. |
| The simulation's excuse beside an unanswered Echo Request | There was none, and only the new world has it. | Too wide. A request that one gNB misses excuses the bytes of all gNBs of its edge, and an Error Indication is not taken as an answer. |
| `Holds` leaves out the timers of the search for untold UEs. | Yes, those now run for an hour. | No. Nothing demands that the search's list is ever emptied. |
| A restarted test gNB takes a wrong AMF ID. | Yes, for an ID from its earlier life. | No, it takes any, for good. |
| `TestNoIDGivesAUEAnothersSession` erases the edge's names. | Yes, a page would make a new connection. | Yes |
| `root.crl` under `sslmode=require` with no roots | Yes, if libpq is the judge. | Stricter, with nine cases for three |
| The models of credit and of the slate, and the detour's fence | Yes: bugs 1203, 954 and 1146. | Yes |
| `paced` | It loosens nothing that 0.6.0 had. | But the five shipped scenarios that it bears on keep the eased workload. For reshapes that is what `baton apply` does. For `standard-storm` the only reason is its published figures, so that check is not restored, and the README's row for bug 515 does not say so. |
| The rest of [the table of loosened checks](bug-940-checks-that-are-missing.md) | | True to the code. Three of its nine rows are only expected failures. An edge's list of radios that it may use never shrinks. |

## Promises and limits that were widened

| text | verdict |
|---|---|
| A UE's downlink is delivered when it reaches the gNB. | A weaker promise, and no fix. It is justified for the radio, and 1161 stays listed. |
| A UE pays for "single packets that N3 loses". | Too kind. A loss that spares Echo, such as that of all large packets, is billed without bound. The page also lacks 1331 and the gNB that answers nothing. |
| A lost Echo Request leaves 40 ms unbilled, and a dead edge 600 ms. | The first is the recorded cost of a fix. The second weakens the promise to match the limit. |
| A call drops if its edge dies, or no core has room. | Weaker promises that match old limits. Only the first is listed as a bug. |
| Texts wait up to two hours for a cut-off core. A detour needs an epoch of level 5. A pattern's text is refused while a home is down. An application has fewer unfinished texts. | Recorded costs of fixes |
| A gateway without `io_uring` can leave a packet unbilled. | Narrower than the bug was, and still listed |

## Arguments that no fix is possible

| bug | verdict | left to try |
|---|---|---|
| 1161 | Holds. The standards were not read again. | Nothing |
| 892 | Holds for a gNB that answers nothing. | For the 600 ms before a move or a restart: write unproven rounds off, as everywhere else. |
| 401 | Holds for a forger on the path. | Off the path, answering by ports is a choice against RTSP and SIP, and not impossible. |
| 954 | Holds, with a measured attempt. | `sendfile`, as it says |
| 1116 | It shows that both clients cannot get their texts, and not that one must get a wrong text. | Report as `incomplete` all that comes under the reference until that has been quiet. That takes C1 too. |
| 951 | Holds only if every new run must be taken. | Refuse a sender's texts before they are acknowledged, once it has 1,024 live runs. Forget first the runs whose cores have all reckoned. |
| 1274 | Holds for a standard UE and for a killed phone. Its test has a living native phone. | Hand the last seconds' saved parts to the next core. The home drops repeats, so that needs no new message. |
| 1275 | Does not hold, and nothing was tried. A run showed that a text which waits at the home is dropped too, and such waits are now more common. | Keep the number with the deleted account, and deliver unless another holds it by then. |
| 1273, 1310 to 1312 | They claim no such argument. | All |

## From there to 37a50e14

This part was only read. By then 1330 had a fix, the excuses for a gNB's sibling and for a restarted gNB were narrowed, and the test of `standard-storm` played both workloads.

| change | verdict |
|---|---|
| c922a152: unproven bytes are not counted as spent. | The old rule was wrong for packets that a cut lost. The new one is too wide: it takes the whole run's off every balance, also those that the UE heard. Its other two changes are right. |
| 960b7488, the pump's shorter stall, and the start of bug 661's story | Right, and as strict |
| Bug 710 leaves the README. | Too soon. One seed of 15 still fails, and its test plays one. |
| The fix of 1232 widens the row for 1116. | It says so. But shuffled senders now fail 1 run of 1,000, in a class that the passing test claims. |
| `skews` has `no_worse`. | That holds since a step is longer than the model's whole run. In the code, a clock that is set back during a stop of about the same length keeps its skew. |
| The limits say that only a home's wrong clocks misdate usage. | So do a plane's, until its leader has had an answer. No known issue says that. |
| Bugs 377 and 397 | Each names a fix that is left to try. |

The new admissions in `security.md`, and the ruling out in bug 217, were not checked against the code.
