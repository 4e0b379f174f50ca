# Bug 1821: the end of a call crashed OpenAirInterface's gNB

**How it showed.** 10 to 20 s after a UE's last voice packet the edge released the voice flow, and the gNB ended with `Assertion (id > 0 && id <= (32)) failed! In get_drb()`. The message is valid, but any UE could set it off.

**Cause, in that gNB (2026.w52).** `nr_rrc_send_e1_after_qos_update` erases an empty radio bearer from the array that it is walking. If that was the last, the walk runs off the end. It also never tells its DU or the UE of the bearer's end.
A flow shares the default bearer unless that carries a 5QI such as 9. So only the release of a flow beside 5QI 9 leaves a bearer empty.

| option | verdict |
|---|---|
| Modify the flow to a guaranteed rate of zero | By its source of 2023, srsRAN gives a second bearer to a flow that it is given again. |
| Add an idle flow with the voice flow, so that the bearer is never empty | Every gNB would pay a bearer for a flow with no QoS rule. |
| Release the session's resources, and set them up again | It interrupts the UE's data, and OpenAirInterface's UE never uses a bearer that comes later on a connection. |
| Know that gNB by its swapped Echo numbers | The crash returns when its makers mend the lesser bug first. |
| Never release the flow | Calls through an IMS would hold radio for nothing, though no gNB objects to their release. |
| **Release it only on an IMS session. On others tell only the UE, and use the gNB's flow again.** | Chosen. It is four lines, and no new state. |

**Cost.** After a call outside an IMS session, a gNB may keep 64 kbit/s set aside until the UE goes idle or makes an N2 handover. Under a low satellite that is minutes at most.

**Runs, with its own gNBs and UE.** Before, the gNB died at the second modification. Now a UE made a call, ended it, made and ended another, was handed over with the spare flow, called again and was handed back. All five modifications were answered, 300 of 300 frames arrived, and so did five pings after each step. On an IMS session it made and ended two calls, and the flow was released from the shared bearer both times.
