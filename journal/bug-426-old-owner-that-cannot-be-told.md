# 426: an old owner sent on for 5 to 8 s (no bug; the rule was wrong)

**Found by** a checker of recorded runs, whose rule was that an old owner sends no packet 3.5 s after the new one. It broke in two runs of three, and in one of four later ones with the same seed.

**Traced.** A core lost every link outwards, and still heard others and its phones. A phone renounced its epoch there 0.3 s later. In the run that was kept:

| after the new epoch's first packet | the old owner sent |
|---|---|
| To 2.3 s | Packets, with requests for a report |
| To 5.4 s | Two packet records a second, one from each leg's replica, within 11 ms of each other |
| To the end of the cut | Only signals |

The radio's headers do not say what a record holds. The pairs fit a gateway's Ack, which it repeats by both legs while a home is slow. An Ack is a note, and a replica passes notes on after it has stopped a silent phone's packets.

**Could the old owner know?** No. The farewell, the ticket and the report to the home all leave from the new core. The phone has one radio, and left because it took its old core for silent. So the old owner, the anchor and the home had the same inputs as if the phone were in a fade, where they must keep its session.

| option | verdict |
|---|---|
| Send no notes either to a phone that does not report | It mends this run. But an idle phone is asked for no report, so the first packet for it goes out at any time until the lease ends. |
| Have the phone say farewell on its old core's radio | It costs a call two retunes, towards a core that seems dead. |
| Judge what was taken | Chosen |

**The rule now.** The time counts from the end of the cut, if the phone renounced at a core that was cut off. The phone must then have taken no packet of an earlier epoch. Every other case is judged as before.

**Test.** `TestAnOldOwnerMaySendOnOnlyWhileItCannotBeToldAndNobodyTakesItsPackets`.
