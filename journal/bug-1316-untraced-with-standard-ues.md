# Bug 1316: five failures with standard UEs

**Found by** the models that fixed edges and credit, in their own runs.

The simulated seed was replayed. The audit's records had not been kept, and its seeds do not replay. So it was run again, and each run that broke a rule was traced.

| run | what showed | cause |
|---|---|---|
| `TestEdgeSeeds`, seed 3945, at 2daf6153 | Uplink was underbilled. | [Bug 823](bug-823-uplink-unbilled-after-anchors-move.md), and no edge's. The gateway's links lost 30% each way. It sent out packets at 3.28, 3.29, 3.39 and 3.49 s, and died with its machine at 3.54. One of the four was billed. |
| `edges`, seed 33 | 4,075 bytes of credit were unusable. | [Bug 1482](bug-1482-credit-was-held-after-an-edges-restart.md). In `edge_cores` the same rule broke by [bug 999](bug-999-credit-is-held-after-a-rescue.md). |
| `edges`, seed 34 | An idle UE lost its session. | Bug 1160, seen again at seed 51. A move was announced to one plane, and the cell went to another. Idle UEs' contexts follow the plan, and that plane's edge then lost its memory. The judge excuses only an edge that has covered the cell, and was left so. |
| `edge_cores`, seed 34 | Three texts came out of order. | Not seen again. It fits bug 1401. |
| `edges`, on two full processors | Two roll calls and `home_agrees` failed. | Not seen again, and not traced |

Those runs also found bugs [1481](bug-1481-a-dead-edge-left-over-600-ms-unbilled.md), [1483](bug-1483-a-kept-packet-ignored-a-new-plan.md) and [1486](bug-1486-an-old-calls-packets-waited-two-seconds.md), and a cause of [947](bug-947-what-the-audit-still-fails.md).

**The judge was wrong once.** In five runs of nine, `standard_ue/not_stranded` took lone packets that were lost up to 30 s apart for one outage, though a fault allowed the later ones. It now leaves such a loss out.

## Five new seeds

They ran at 36eb766c, before the fix of 1486, with 550 phones on three processors. The audit asks for four. Six runs of ten passed.

| seed | `edges` | `edge_cores` |
|---|---|---|
| 51 | Two sessions were lost, by 1160. Time was not judged. | Passed |
| 52 | 1486 | Passed |
| 53 | Time was not judged: 320 ms, by 947. | Passed |
| 54 | Likewise, with 318 ms. The old process waited its whole second for handovers, which was not traced. | Passed |
| 55 | Passed | Passed |

Before the fix of 999, `edge_cores` at seed 42 left a UE 2,872 bytes that it could not use, after a cut. That fits 999, and was not traced further.

With the fix of 1486, at 2d204388, `edges` passed at seeds 52 and 56, with time judged.

## More tries on two processors

The row may go after 40 tries that do not show it. These 11 are too few, and the first showed a part of it. From seed 103 on they have the fix of 2012.

| seed | phones | processors full for | result |
|---|---|---|---|
| 101 | 1,100 | 100 s | Six UEs failed the roll call, and three lost their sessions beside a starved edge. No native phone failed, and every home agreed. It led to [bug 2012](bug-2012-an-edge-never-got-its-keys.md), which fits a UE that fails the roll call while its home has a session. |
| 102 | 550 | 46 s | Passed, before that fix |
| 103 | 550 | 91 s | Time was not judged, and the other rules held. One call was silent for 1.6 s before any fault, which was not traced. The disk was full for part of the run. |
| 104 | 550 | 83 s | The roll call and the homes held. One UE was underbilled. |
| 105 | 1,100 | 103 s | The roll call and the homes held. Twelve UEs and a phone were underbilled, and an address was given out too soon. |
| 106, 108, 110 | 550 | 18 to 70 s | Time was not judged, and the other rules held. Calls were silent for up to 465 ms at the restart in place, by 947. |
| 107, 109, 111 | 550 | 33 to 71 s | Passed |

**The bills.** Three were read. Each lacked packets that left 640 to 690 ms before their edge lost its memory, while that edge stalled for 200 to 300 ms at a time.
The promise is the last 600 ms that an edge ran, but the audit's judge still counts wall time. It was left so.

**The address** is bug 2015. A UE had been waiting on starved edges for 10 s when it was barred. Its address went to another UE 14 s later, and it learnt of its end 5 s after that. It passed no packet meanwhile.
By the code, `leaveToAsker` keeps such a session for 4 s, and not until the asking edge has told the UE. That cause was not reproduced.

## Thirty more tries, and the trace

They ran at c3add71e with seeds 112 to 141, four at a time, each on two processors of a machine that was also compiling. So they were harsher than the first eleven: the processors were full for 36 to 103 s of each 104.
Every third seed had 1,100 phones, and the rest 550. This time every record was kept.

| phones | runs | passed | time was not judged, and the rest held | broke a rule |
|---|---|---|---|---|
| 550 | 20 | 4 | 11 | 5 |
| 1,100 | 10 | 0 | 0 | 10 |

Seeds 114 and 135 had the very shape of the untraced run: both roll calls, and `home_agrees` for a UE. It is three things.

| what | cause |
|---|---|
| The phone | The judge's fault. Both phones that were read, at seed 114, had been refused for an empty pool during the roll call, and attached as its last packets went or after. The judge allowed that only for UEs. It now allows it for a phone too. |
| The UEs | Edges that were starved until the load ended. At seed 123, one UE that was read had asked to register at 77 s and was accepted at 109. Up to 187 of 295 missed the roll call. The audit judged that in one run only, which had had one second to spare. |
| The home | Of four UEs, two had lost their sessions beside starved edges. The other two passed every packet through one plane's edge while their homes named another plane. That fits a refuge, which the judge does not know of, and was not proved. |

**Bug 2015** showed 10 times in five runs, all with 1,100 phones. The five cases that were read were UEs that had been barred while they went from edge to edge unanswered.
Their holder ended the session 4 s after another edge's last question, and that edge refused the UE later, or into a connection that it had left.

| option | why not, or why |
|---|---|
| The asker says when it has sent its refusal. | The UE may have left that connection, and no UE confirms a refusal. |
| End the session when the search for the UE does, 48 s after its last word. | One of these UEs went unanswered for 70 s. |
| The home ends it when it refuses the UE's next registration. | Exact, but it changes a replicated rule to free a few addresses sooner. |
| **No timer.** | Chosen. The session lasts until the next registration or implicit deregistration, as that of a barred UE which is switched off does. |

**What else they showed,** none of it traced to its root:

| fault | runs | what showed |
|---|---|---|
| 2260 | 13 | Up to 26 UEs were underbilled by a few packets each. The earlier cases were stalled edges that then lost their memory. |
| 2261 | 6 | Up to 38 UEs lost their sessions with 5GMM #9, in two runs before any edge had lost its memory. |
| 2262 | 3 | A prepaid UE could not use 7 to 35 kB of its balance. At seed 141 it was refused three new sessions in 45 s. |
| 2263 | 1 | A home had one address that was neither free nor a session's. UEs were still registering. |
| 2264 | 1 | Two frames arrived changed, and so were billed and not counted as delivered. They were in a burst of 94 that a starved edge let go. That fits voice beyond its allowance, which loses its mark; the audit's checksum covers the mark. |
