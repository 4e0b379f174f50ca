# Bugs 1720 and 1721: a try at 1471 and 1116 spliced texts

**Found by** the model that tried to break that change, before it was merged.

**The try,** kept as [a patch](paths/in-order-readings-win.patch), let readings that keep order win for a sender that has kept order, and ended a splice at the sender's next pause.

| sender with breaks, in random tests | `incomplete` without it | with it |
|---|---|---|
| In order | 28.9% | None |
| In order, with texts alike | 37.6% | 1.5% |

**How they showed.** On real processes the try spliced 15 texts of 15, and d8c2c627 none.

- 1720: a sender keeps order, and repeats its window after a break: A1 A2 S B1, then A2 S B1 B2, where S is a short text or a pause. B1A2 is delivered.
- 1721: A2, a pause, A1 B2, a pause, B1 C2, a pause, C1. B1C2 is delivered, and B and C are lost.

Its author's random senders were spliced too, in 2 runs of 20,000.

**Outcome.** It was withdrawn, since a splice is worse than a failure that is reported. 1471 and 1116 stay open. The floor on deliveries that the patch gave the random test went with it.
