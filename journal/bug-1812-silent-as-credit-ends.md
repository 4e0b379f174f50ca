# Bug 1812: the lab counted the end of a UE's credit as a dropped call

**Found by** a model that ran a scenario in which 1,000 standard UEs are given 10 to 20 kB during their calls. 270 of 802 calls were silent for up to 580 ms while the lab took them to be entitled.

**Reproduced** at the first try, with 300 such UEs on three processors: 83 of 272 calls, and up to 759 ms.

| of the 118 silences over 300 ms | |
|---|---|
| Were followed by the word that the credit was gone | All, at most 823 ms after they began |
| Had a frame between their end and that word | 58, and never more than one |
| Overlapped a handover | 26. The others were under 600 ms. |

**Cause.** The credit had ended when each silence began. A phone stops once its spend and its unconfirmed uplink reach the balance. It then takes a round trip and up to 400 ms to learn whether any of that uplink was lost, and longer just after a move.
A native phone's user is told at the start of that wait. A UE is told at its end, since it then loses its PDU session. The lab went by that word, so the fault is the checker's.

| option | verdict |
|---|---|
| Tell the UE at once | It would lose its session over uplink that turns out to be lost, with that credit unspent. |
| Carry on during the wait | That overspends. |
| **The lab does not judge a UE's last second before a true word that its credit is gone** | Chosen |

**Test.** `TestOnlyAUEsLastSecondOfCreditMayBeSilent`
