# Bug 1831: an idle UE whose context lies at a cut-off plane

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

**Test.** `TestAnIdleUEIsReachedAfterItHasLeftAPlaneThatIsCutOff`, among eight edges.

| option | verdict |
|---|---|
| The home keeps the 5G-TMSI, and has every edge page | Only reasoned. The UE must register afresh, which waits for the cut-off core's lease. That is 10 s in the audit, and the session is lost too. |
| Every idle UE has a standby, which pages it when its edge falls silent | Built for two edges: [the patch](paths/a-standby-for-every-idle-ue.patch). The test passes, and five others of the edge fail, mostly on copies and rescues that they do not expect. Withdrawn. |
| The judge excuses a UE until it next speaks | Not done. A core with copies could serve it, so the rule is right. |

With three edges that patch reaches only a UE that is under its standby.

## The fix

**Every UE always has a standby.** With no move announced it is a *keeper*: the first edge in a rendezvous ranking of the 5G-TMSI's first 12 bits. That also makes the keeper a directory. An unknown UE was sought at every edge, which is 7 million questions for one unforeseen footprint among 280 edges. It now takes three for each UE, and all edges are asked only if those lead nowhere.

| question | option | verdict |
|---|---|---|
| Who has a copy | Idle UEs only | A UE that goes idle during the cut has none. And a copy that is left behind while its UE talks has old packet numbers. |
| | **All, with changes gathered for 200 ms** | Chosen. A page and its answer change the context five times, and now cost one checkpoint. |
| When it pages | Whenever the holder is silent | A cut-off plane still covers most of its UEs, and any may leave at any time. That is 25,000 pages at every edge, every few seconds. |
| | **When packets wait** | Chosen. The anchor already has the home page a native phone through every core. The home now tells the edges too. |
| What names the keeper | The session, with those bits in every 5G-TMSI | The home could tell one edge. But 12 bits that outlast a renaming nearly name a UE among 25,000. |
| | **The 5G-TMSI, which stays random** | Chosen. A new name has a new keeper. |
| How the copy gets to the UE's edge | On request | Any former edge has the NAS keys, and could ask. |
| | **After a challenge by the keeper** | Chosen. The rescue then has a second. To `spec/contexts.pml` that is one more late checkpoint, so the model stands. |

**Cost.** An edge keeps about as many copies as it has UEs. An edge that has been broken into can take those sessions until their epochs change, as the target of an announced move always could.

**What the tests found.** A successor did not know where its UEs' copies were, so it withdrew none, and their keys lay there for 10 minutes. That was so for announced moves too. The standby is now in the UE's record, and a withdrawal is a numbered message.

## The same runs showed bug 999

Two of the three runs of the next release broke `standard_ue/session_survives`, for the same two prepaid UEs. Both talk to another phone, and were under the cut-off plane. They later lost their PDU sessions with 14 and 33 kB unspent.
That fits a known hold. Uplink to phones that a cut-off core has carried is [held for 10 minutes](bug-999-credit-is-held-after-a-rescue.md), also if the old edge lives. The manual had left that case out.

`TestARescuedUEHasBackWhatItSentToAnotherInVain` shows it: 22,000 bytes are held a minute after the cut. Release 0.7.0 holds just as many.

The run with four cuts was no fair test of credit. Its last cut ended 12 s before the roll call, and some holds last 15 s. Five more UEs failed `whole_balance` there, and the two that were read had registered afresh in that cut.
One attach took 10.2 s, where the rule allows 10. That was not traced.
