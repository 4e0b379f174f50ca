# 426: an old owner sent on for 5 to 8 s (no bug; the rule was wrong)

**Found by** a checker of recorded runs, whose rule was that an old owner sends no packet 3.5 s after the new one. It broke in two runs of three, and in one of four later ones with the same seed.

**Traced.** A core lost every link outwards, and still heard others and its phones. A phone renounced its epoch there 0.3 s later. In the run that was kept:

| after the new epoch's first packet | the old owner sent |
|---|---|
| To 2.3 s | Packets, with requests for a report |
| To 5.4 s | Two packet records a second, one from each leg's replica, within 11 ms of each other |
| To the end of the cut | Only signals |

The record left out the header's bit that marks a note. The pairs fit a gateway's Ack, which it repeats by both legs while a home is slow. An Ack is a note, and a replica passes notes on after it has stopped a silent phone's packets.

**Could the old owner know?** No. The farewell, the ticket and the report to the home all leave from the new core. The phone has one radio, and left because it took its old core for silent. So the old owner, the anchor and the home had the same inputs as if the phone were in a fade, where they must keep its session.

| option | verdict |
|---|---|
| Send no notes either to a phone that does not report | It mends this run. But an idle phone is asked for no report, so the first packet for it goes out at any time until the lease ends. |
| Have the phone say farewell on its old core's radio | It costs a call two retunes, towards a core that seems dead. |
| Judge what was taken | Chosen |

**The rule now.** The time counts from the end of the cut, if the phone renounced at a core that was cut off. The phone must then have taken no packet of an earlier epoch. Every other case is judged as before.

**A second reading,** by a model that wrote none of this, agrees that the old rule was wrong: an idle phone that has renounced at a mute core looks to its old owner like one that is still there, and must be served.
The first replacement excused more than that argument does.

| in | it also excused | now |
|---|---|---|
| The audit | A new core that was `down`. That includes one that is starved or has lost its radios, which can still tell the others. [Late old owners](audit.md) have been found under starvation. | Only `cut` counts. A plane that is cut inwards only is still excused, since the notes of faults have no direction. |
| The checker of records | A handover, though its source gave the ticket and so knows | Only a resumption counts. |
| The same | A stale packet that was taken within 250 ms of a spare record of the new epoch. Of the 45 old records in the kept run, it would have noticed the taking of 31. | 20 ms on a sound link, and it notices all 45. |

**Test.** `TestAnOldOwnerMaySendOnOnlyWhileItCannotBeToldAndNobodyTakesItsPackets`.
