# Billing a packet that arrives as a copy

**Problem.** The audit found one 88-byte frame, to a prepaid phone in a call with another phone, that was delivered and never billed. Its record does not say why.
Fault-free handovers in the simulation, 1,500 seeds of each kind, showed five ways:

| what happened | seeds, in the worst kind | now |
|---|---|---|
| A spare was delivered, and the credit ran out before its original came | 108 | The spare sets its bytes aside, and the original is metered whatever the profile then says. |
| The anchor fenced the original of a packet between phones, and the repeat arrived | 356 | The anchor sends the fenced frame after the repeat, to be metered and never delivered. |
| The source delivered a spare, and the target dropped the original as already heard | 67 | The phone names each of the last 64 frames that it heard, and the target meters those originals. |
| The source refused a packet, and the phone repeated it free | not counted apart | The release names each packet that was carried, and the phone sends the others as new. |
| The phone echoed a profile notice to a replica that was not its carrier, and got its ticket from there | 2 | Only the carrier answers an echo. The other's pass was also 200 ms behind on credit, which overspent 840 bytes. |

The first fits the audit's case best, since only one phone in 11 there is prepaid. Now none of those 24,000 runs has a delivered packet unbilled, or one billed twice to its receiver.

| option | verdict |
|---|---|
| Meter whichever copy is delivered first | Two replicas or two cores can each deliver one, so it bills twice under faults. |
| Meter a spare whose original has not come after a while | The original may have been metered at the source, and lost on the air. |
| The anchor treats a repeat that it sees first as the original | The original may have been switched on board, or gone to another replica of the anchor. |
| Keep one original for each packet, and see that it reaches a meter | Chosen. It cannot bill twice, and costs a settled session nothing. |

The test also lost a data packet to a phone at the target: its original was fenced, and its repeat dropped. That repeat now goes by the anchor.

Checking the balance as well showed two overspends with no fault. Every replica announced a surrender, so the phone carried on the count of whichever spoke first
(1,039 bytes): now only the carrier does. And a phone took its partner's carrier for its own when that one called it to move, which started a second meter (27 bytes).

An original that a fault destroys still leaves its copy unbilled.
