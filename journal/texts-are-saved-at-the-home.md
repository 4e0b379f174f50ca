# A text is saved at its sender's home

**The problem.** A core acknowledged a text once its own log had it, even when it was cut off. Five open bugs followed from that, and their
entries each called the rest unfixable: a text was lost with its plane ([1274](bug-1274-texts-lost-with-a-core.md)), held later ones up for two hours
([1470](bug-1470-texts-wait-behind-a-cut-off-core.md)), was passed by another phone's ([1477](bug-1477-a-sim-in-another-phone.md)), was judged by the plane's clock
([1476](bug-1545-a-text-from-after-a-deletion.md)), or went out from two realms ([1544](bug-1544-two-homes-deliver-one-text.md)). Each proof assumed that a cut-off core must acknowledge.
It delivered nothing while it was cut off, so all that its acknowledgement bought was that the sender could stop trying.

**The change.** The core passes a part to the home from memory, and the home answers once it has committed it. A sender has one part under way, so parts
come in order and nothing waits. The home's log orders a text against a deletion, a bar or new keys. The model is `spec/submissions.pml`.
Spares, sealing, the phone's own reports and the core's memory of acknowledgements are gone. The rules that ordered parts are in `old_*.go`.

**The cost.** A UE under a cut-off plane is told "not sent", and its user must send again. A part takes a round trip to the home, so a long text is slower by that for each SMS.

## Choices

| question | option | verdict |
|---|---|---|
| How does the part travel? | The core's log and stream, with the answer held back | A text that had "failed" would arrive when the cut ends. The model's `FORGET`. |
| | **A message that only the phone repeats** | Chosen. The mesh drops what has waited for 2 s. |
| What does an edge do at a refusal? | Stay silent and keep trying, as it did | The UE gives up after 45 s, and the SMS goes out later all the same. |
| | RP-ERROR only if no copy can have left | True, but the user sees the same "not sent" after a longer wait. |
| | **RP-ERROR 41, and drop the part; likewise after 20 s with no answer** | Chosen. The UE's repeat has TP-RD, so one that did arrive is delivered once. |
| What fences a late copy? | The highest epoch that has brought a text | More state, and a core with a dormant grant could block a sender. |
| | **The session's epoch in the home's log** | Chosen. A handover keeps its run, so there the number is enough. |
| Who finds that a text may have gone out in another realm? | The phone, from its federation file, as before | Built first. It misses a phone with an old file, which is half of 1544. |
| | **The home.** The phone names the session in which it had no answer. | Chosen. A home that does not have that session reports `unconfirmed`. |

## The upgrade

A plane may be cut off with saved texts as the level rises, and their sender may go on elsewhere. The new rule would take the later text, and then drop the
earlier as a repeat.

| option | verdict |
|---|---|
| Note each gap, and report a late part as `overtaken` | It fails texts that 0.7.0 would have delivered. An edge's refusals make gaps too, up to 16 kB for each subscriber. |
| Wait at every gap, for ever | That is bug 1470. |
| **Keep the old rules until each core has answered a reckoning** | Chosen. A home's subscribers do not move meanwhile. |

The first sketch had only the reckoning. But a core can answer it while still at level 5, and then save more. So an empty entry of level 6 precedes it in the feed:
the model's `RAISE`. A core that first deals with the home after that, and still lacks the file, is not asked. If a later text passes one of its own, that is reported as `unconfirmed`.

A core of this release refuses in a cut at level 5 too, since that is no replicated rule. Before `finalise` a phone has no spares and no report of its own, so
a text from the first 1.5 s of a cut waits in that plane, as a UE's always did.

## A receiver's acknowledgement

A UE says RP-ACK once. It lived in an edge's context, one datagram, and a replica's memory ([1420](bug-1420-an-rp-ack-crosses-a-handover.md), [1423](bug-1423-an-rp-ack-in-a-cut.md)).
The core now logs it and sends it in the counts stream, and the edge repeats it until the core says it back. A source is frozen and loses its core within
milliseconds, so it cannot repeat. It passes an RP-ACK that has crossed the Handover Command to the target.
The sealed note of `crossings.pml` would not do: its NAS count is stale once the UE has said anything at the target.

A core's log has as many writes as before: one for each delivery, and none for each part.

If a cut outlasts a text's validity, the text is still reported as `expired` though the UE has it. The home cannot tell that from a delivery that was lost, and must
report at some time. The old test of 1423 played a replica's death as such a cut. The new one kills every replica.

## What was wrong on the way

| found by | fault | fix |
|---|---|---|
| `TestTextingUESeeds`, 2 seeds of 30 | The edge's 20 s ran out for a phone whose UE had left, and the proxy crashed. | It tells nobody. |
| Seed 182 of 300 (bug 1890) | The clock jumped by over two hours between an SMS and its repeat, so the home took the repeat for new. Refusals make repeats common. | First the edge gave a prompt repeat the ID of its original, which a move or a new registration between the two undid. Now the home also knows a repeat by the minutes that its log counts. Those alone would not do: they stand still while a home is down, and a device that sends the same alarm under the same TP-MR hours later would lose it. |
| 4 seeds of 600 | The checker was made to demand every text that is acknowledged after its sender's deletion. These were long texts, half from each holder of the IMSI, which must not be joined. | It still excuses those, and no longer a short one. |
| Reading | Two new tests could not fail: their bodies served as labels, were too long for that, and so were refused anyway. | Shorter bodies. |

After those, 600 seeds of each of the four texting searches passed.
