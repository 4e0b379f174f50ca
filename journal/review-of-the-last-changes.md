# A second reading of the last changes

A model that wrote none of them read the changes after 93af9c4, but for the renames and splits. It asked whether each changed test is as strict as it was, and looked for counter-examples to the changes of protocol and billing.
All is from reading, unless it names a test.

## Changed tests and checkers

| change | verdict |
|---|---|
| `TestAHandoverPassesAFootprintThatIsWaking` | It had lost two demands: that UEs wake in order, and that a turn takes a bounded number of messages. Both are back, in `TestOpenings` and `TestATurnTakesNoMoreOrdinaryMessagesThanItHasRoomFor`. It queues 8,192 and not 25,000, since the rest now wait in the edge. No test fills both queues. |
| The lab imports from four hosts. | An easier set-up, which avoids [bug 860](bug-860-many-importers.md). It stays, since no promise is judged during it and large runs could not begin otherwise. That bug is open, and has no test. |
| The lab starts a reshape's nodes in turn. | An easier load, changed after a failure. It stays, since `baton apply` now does the same, and the wait counts against the scenario's bound. No scenario now has a supervisor that starts all at once. |
| 3GPP's vectors need `BATON_3GPP_DATA`. | They were skipped without their files before, too. Without them, Milenage and the chain down to K_AMF are checked against free5GC, the keys below against Open5GS's values, and profile B against the standard's example. Profile A and HXRES* are checked only against a second computation in a test. |
| The lab lets a bar's deregistration wait for an emergency. | Looser, as the promise is. The bar must still reach the core within 5 s, and three new cases must fail. |
| The edge's rig owes nothing for a dead gNB; the lab has no `Astray`; a partner's export | Stricter. Each had demanded or excused a wrong answer. |
| The audit's [seven widened rules](audit-of-changes.md) | All are about what it did not judge before. It also excused every lost session of a prepaid UE. Such a UE must now stay registered. |
| `loseSite`, the routable pool, the lists of fields, `pace_test.go`, `overload_test.go`, the known issues' second page | As strict. |
| The outbox's test of kills | Half its turns now go through the courier, so each way gets half the kills. |

## Counter-examples

| change | outcome |
|---|---|
| Deleted senders (773) | [Bug 780](bug-780-deletion-voids-a-rehomed-senders-texts.md), fixed |
| Billing by Echo (800) | [Bug 781](bug-781-handover-from-a-gnb-without-n3.md), fixed |
| 397, 665, 771, 772, 779, 821, 822, 851, the rescue, late idle UEs, the search, export and backup pages | None found |

## Open, and not reproduced

- **N2 can overtake N3.** A turn's N3 datagrams used to leave before its N2 messages. The courier and the N2 writers are now woken together. A release can then reach a gNB ahead of downlink that is billed, by up to a turn. No network orders the two either. Since mended: the writers wait for the courier.
- **The pump widens a stall.** A loop that was stopped in mid-turn discards what it has queued, but not what it flushed up to 0.5 ms before. The pump sends that up to 1 s late. The socket's own second begins anew then, so two stops could hold a datagram for 2 s.
- **776's guard believes a sibling's word for 3.5 s.** A file that two replicas publish past their log within that time is not seen.
- **An SMPP client that stops reading** holds up every receipt of its server until the write times out (779).

## The pump and the courier

Both move a loop's system calls to a second goroutine, and both stay. The pump copies datagrams both ways behind any socket, and polls. The courier only sends, copies nothing, and keeps an outbox's promise through a kill, which the pump's parcels would lose.
They share no logic. No race was found in either, and neither reorders a socket's datagrams.
