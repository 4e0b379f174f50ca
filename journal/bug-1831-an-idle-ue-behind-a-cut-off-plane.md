# Bug 1831: an idle UE whose context lies at a cut-off plane (open)

**Found by** the audit's `edge_cores`, at seeds 7311 and 7312: one UE broke `standard_ue/not_stranded`, in two runs of three. The records were not kept.

| try, with 1,100 phones on three processors | release 0.7.0 | the next |
|---|---|---|
| `edge_cores`, at those two seeds | 0 of 2 | 0 of 2 |
| Four such cuts in one run, at seed 7311 | 0 of 1 | 1 of 1: a UE's downlink was lost for 8.2 s |

A seed does not fix the sky, which shares its random numbers with the traffic.

**Cause.** That UE last spoke under plane-3, at 73.0 s. The plane was cut off with its edge at 74.2, as the cell began a move that nobody had announced. The UE reselected without a word, and sent nothing more.
Its downlink went on to plane-3 until the cut ended, at 88.3. No other edge had its 5G-TMSI, so none could page it. The judge excuses a cut for 5 s after that core has last covered the cell.

It is the root of bug 1160: a UE has a copy at another edge only while a move is announced. A move that was announced to the wrong core should do the same, since the context follows the plan.
It takes two lost packets, over 5 s apart, and no uplink before the second. So few UEs show it.

**Test.** `TestAnIdleUEIsReachedAfterItHasLeftAPlaneThatIsCutOff`, which is expected to fail. With the move announced, the UE is paged and rescued in time.

| option | verdict |
|---|---|
| The home keeps the 5G-TMSI, and has every edge page | Only reasoned. The UE must register afresh, which waits for the cut-off core's lease. That is 10 s in the audit, and the session is lost too. |
| Every idle UE has a standby, which pages it when its edge falls silent | Built for two edges: [the patch](paths/a-standby-for-every-idle-ue.patch). The test passes, and five others of the edge fail, mostly on copies and rescues that they do not expect. Withdrawn. |
| The judge excuses a UE until it next speaks | Not done. A core with copies could serve it, so the rule is right. |

With three edges that patch reaches only a UE that is under its standby. A whole fix needs three more things:

- The standby pages through every edge. It must pace that, since a plane that is only cut off still covers most of its UEs.
- It hands its copy to the edge that hears the UE, but only after a challenge. Otherwise any former edge could fetch the UE with the keys that it knows. `spec/contexts.pml` would need that step.
- Each idle move then sends one more checkpoint, in the midst of a storm. That has to be measured.

## The same runs showed bug 999

Two of the three runs of the next release broke `standard_ue/session_survives`, for the same two prepaid UEs. Both talk to another phone, and were under the cut-off plane. They later lost their PDU sessions with 14 and 33 kB unspent.
That fits a known hold. Uplink to phones that a cut-off core has carried is [held for 10 minutes](bug-999-credit-is-held-after-a-rescue.md), also if the old edge lives. The manual had left that case out.

`TestARescuedUEHasBackWhatItSentToAnotherInVain` shows it: 22,000 bytes are held a minute after the cut. Release 0.7.0 holds just as many.

The run with four cuts was no fair test of credit. Its last cut ended 12 s before the roll call, and some holds last 15 s. Five more UEs failed `whole_balance` there, and the two that were read had registered afresh in that cut.
One attach took 10.2 s, where the rule allows 10. That was not traced.
