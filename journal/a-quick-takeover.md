# A takeover that drops no call

## A UE that only listens (3060)

The outside check had two IMS calls silent for 0.56 to 0.64 s, both ways, as an active member was killed or paused. Its record was lost.

**Wrong guesses.** Six late commits were suspects, since the run before had no such silence. So were the channel's 500 ms between two requests for a repeat, and SCTP's timer.
A sweep of 800 takeovers in handovers, with three replicas, the links' delays and 5% of loss, found nothing over 231 ms.

The check's callee only echoes what it hears. [A source's successor](calls-at-a-full-edge.md#a-frame-under-the-old-epoch-2575) held a commanded UE's downlink until it had fresh uplink, or for 500 ms. So the callee said nothing, and both ways were silent. A muted phone would fare the same. With such calls the sweep had 10 silences of 300 to 584 ms in 800 takeovers.

| what else could end the doubt | verdict |
|---|---|
| A shorter timer, as after a stall | Safe only if the successor has overheard N2, and it cannot know that. |
| A request on N2, whose answer shows any gap | NGAP has none that every gNB answers. |
| **The target's word that the UE has not come** | The successor already sends it a checkpoint, which it confirms. If the UE comes later, the target says so at once, and goes on by itself only 100 ms after that. |

The answer names the successor, since the channel also repeats those to its predecessor. It costs a handshake and a round trip between the edges. In 2,400 takeovers the longest silence was 189 ms with no loss, and 259 ms with 5%. If the target is out of reach too, the 500 ms remain.
