# Probing a UE after a cancel

**The problem (3020).** After a cancel, a source holds any downlink that its target could bill too, until it knows where the UE is. It learned that from the target, or from the UE's uplink. With a dead target, a UE that only listened had no downlink at all. [A second reading](second-reading-of-the-release.md#a-ue-that-comes-back-from-a-dead-target-3020) found that.

Only the last option was built. The others were reasoned.

| option | verdict |
|---|---|
| Bound the hold, or drop it | A packet is billed twice again (2915). |
| Hold only the packets that were passed on | The target can get later ones too, when the flow turns to its epoch. |
| Deliver at once, and bill when the UE is known to be here | The bytes would stay unproven for up to a minute, and through takeovers. A source that never learns must still guess. |
| Ask the target's core to withdraw the grant | It is silent too when the plane is cut off, and a target delivers voice before its core has answered. |
| An NGAP procedure, such as a session's modification or a location report | A gNB may answer from its own context, without the UE. |
| An ICMP echo | It is no part of 5G, and a phone may ignore it. |
| A plain Identity Request | A UE discards it on a connection that is secured. |
| **A protected Configuration Update Command that asks for an answer** | Chosen. Every UE must answer, and edges already send it after a page. It repeats the UE's 5G-GUTI, and so changes nothing. |

**The key.** [A source seals nothing for a UE that it has lent](one-sealer.md), since the target may use the same NAS COUNT. So a target now leaves out three counts, and the source may use those for probes, once for all the targets that may have the UE. A UE takes any count up to 255 ahead of its own. One that made 86 handovers with no NAS message would be further behind than that, so a target sends the same command once 128 have been left out. `spec/probes.pml` is the model. [A second reading](second-reading-of-the-last-changes.md#the-probes) mended two gaps in this.

A first plan left out one count, and only when the target next sealed. That needs no such command. But a UE's next source would then probe under a count that the last may have used.

**Why three.** A successor begins its doubt anew, and takes no answer for 50 ms. With one probe, a takeover just after it would leave the UE as before. They go 50, 150 and 350 ms after the cancel. The first waits as long as uplink must, and a target that lives has usually answered by then.

**What it gains.** In the rig, a silent UE whose target is dead has its first frame within 100 ms of the cancel, where it had none in 2 minutes. Prepaid UEs and calls between phones, which are held after any cancel that follows the command, are probed too.

**Cost.** Two bytes in each context. A handover that is not cancelled has no new message, but for each 43rd in a row.

**Not tried.** No other project's UE has been shown a gap in the counts on purpose. TS 24.501 4.4.3.1 has it estimate the count from the low octet, as after any lost message.
