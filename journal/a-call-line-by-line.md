# A commercial phone's call, line by line

The work on voice set out what it must show. These are the verdicts. No handset has been tried.

| what | verdict | evidence |
|---|---|---|
| In CI, two standard UEs register at Kamailio by IMS-AKA, and call by number through N2 handovers between cores and a takeover, with no silence over 300 ms | Shown | `TestTwoStandardUEsCallByNumberThroughKamailioAndHandoversAndATakeover`. The longest silence is about 70 ms. With four copies and a linter on four processors, 19 runs of 20 passed, and one had 358 ms. |
| The flow is released, the bill is exact, and tshark finds no fault in NAS, NGAP or Diameter | Shown | The same test. It allows the takeover one unbilled frame each way. |
| The same call between two unmodified UERANSIM phones | Shown, with no handover or takeover | One run of the guide, step by step. Each phone had 500 frames each way, and a bill of 200,000 bytes in group 7 and 10 s. It then registered with no credit. UERANSIM has no N2 handover. |
| OpenAirInterface's UE gets both sessions, and keeps them through a handover | Shown | One run with three handovers between cores. Each session had 600 packets of 600, with gaps of 147 to 163 ms, and its exact bill. |
| `standard-storm` with `ims: true` takes at most 15% more at edges | Shown | [0% more before lanes, and 11% with them](bills-of-the-ims.md#cost) |
| It meets the same bounds | The same, but not all | Three runs each way on one machine had no drop, no stranding and no broken promise. With or without it, each missed the two bounds on gaps: 22 to 28 ms at the median against 15, and 54 to 73 at p99.9 against 40. |
| Cx takes 5,000 registrations a second on a shard | Shown | `BenchmarkIMSRegistration` gave 6,040 and 5,845, with three nodes and the client on four processors. |
| Rx grants a flow promptly | Shown | `BenchmarkVoiceGrant`: 14 ms at the median, and 17 at most in 100. |
| 5G-AKA and IMS-AKA reuse no SQN through a leader's death, and an IMS vector is of no use for 5G | Shown | `TestTheHSSOutlivesItsLeaderAndSharesEachSQNWithNo5GVector` |
| No packet crosses between the internet and the IMS's addresses | Shown | `TestNoPacketCrossesBetweenNetworks` |
| The outside cases of 1840 and 1841 | Right | Once each, and their controls |

The guide needed no step that it lacks. Each UE's interface had a network namespace of its own, as it would have on two machines.
