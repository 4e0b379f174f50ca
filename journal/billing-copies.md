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

## When the profile or the credit changes between a packet and its copy

The audit then found four frames unbilled, when a top-up met a handover. A sweep of top-ups and unbars across a handover failed in 24 of 720 runs,
and 1,000 seeds of each prepaid kind above had 11 runs in 8,000 with 60 to 180 bytes of uplink billed and lost.

| what happened | now |
|---|---|
| The source refused voice, and the target delivered the anchor's copies | The source notes each numbered original that ends unmetered. The phone takes that tally to the target, and the spares are dropped. |
| A core refused data that it switched on board, and the sender's repeat came by the anchor | On-board data keeps its number, so the same tally covers it. |
| The anchor refused voice for a barred phone, and the sender joined that phone's core and repeated it | The anchor sends the original on as fenced, which meters a spare that went, or stops one that is to come. |
| The anchor fenced uplink that was paid for, and the target refused the repeats since the credit had run out | The tally has a receipt for the packets that the source carried, and those repeats need no credit. |
| After a top-up the phone sent refused voice again, behind later frames. It was billed, and the receiver's core dropped it as out of turn. | The phone gives up a voice frame that a later one has passed. |

| option | verdict |
|---|---|
| The source sends refused originals to the target | The phone gets there first: 8 ms against a crosslink's 15. |
| Meter the spare of a refused original | The phone shows its tally to every replica that it probes, so two could each bill one. |
| Take any repeat without credit | A phone with no credit would get 64 packets at each handover, for ever. A receipt needs uplink that was paid for in the last epoch. |
| The phone carries a tally | Chosen. A settled frame does no more work, and a bearer is 512 bytes. Radio signals that hold a pass grow by 1 byte, or about 40 with a tally. |

Now none fails, in 1,000 seeds of each of the sweep's 24 kinds and 1,500 of each prepaid kind. Paid uplink can still be lost to a bar, a plan change or a new balance:
there the revocation wins.

## A dead replica of the target

The audit's `crashes` had one uplink packet unbilled. In the simulation a phone that is handed to a dead replica sends it 30 ms of new packets, and then repeats
them to the next, which cannot know whether they were metered. Billing them would bill twice whenever the first replica was only slow.
The schedule noted the kill and not the 2 s for which the node stayed dead, so it now notes those as `hurt`. That excuses only a handover's copies, as for a paused node.
Stretching the `crash` instead would have excused every byte of the core's phones. That run was not judged again, so that this was its packet is an inference.
