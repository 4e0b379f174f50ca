# Handovers as records

**Problem.** A kill of either edge ended every handover that it had in progress. If the UE had been told to go, its call was silent until the gNB had set up again (bug 507). A takeover must be invisible, and in a storm some hundred UEs are always in mid-handover.

## The messages between two edges

The mesh drops what it holds for a peer that restarts, and after 2 s for one that is out of reach. It also acknowledges a message that then waits in the edge's inbox. Each kind of message had its own answer to that, or none: `committed` was repeated on a timer, a table of 65,536 rejections answered a repeated `cancel`, and a verdict or a RAN Status Transfer was simply lost.

| option | verdict |
|---|---|
| After a restart, each side repeats what its state implies | Eleven kinds of message would each need an argument for being taken twice. Forwarded packets and PDCP counts are no state, and cannot be taken twice, so they need numbers anyway. |
| Put the mesh's own streams in the records | Its keys and nonces would have to be mirrored too, and its acknowledgement still comes before the edge has acted. |
| **Number the messages, and keep each as a record until the other edge has acted on it** | Chosen. It is one file, and the repeats and the table of rejections went. |

The receiver asks for the rest when it sees a gap, and when it has restarted. The sender's only timer sends its newest message again, and not all of them: a receiver that is a second behind must not be sent its backlog twice.
A request whose handover is over is repeated as an empty message. It could otherwise displace a later request from a third edge.

Packets that a frozen source passes on are not numbered. They are uncounted, so their loss is only a loss. Those that a gNB forwards have been billed, and are.

## What a successor does

| side | option | verdict |
|---|---|---|
| A source that has not commanded | Carry on | Its slice of the credit, its turn in a call and the target's answer would all need records. An older slice, from an older checkpoint, could be larger than the one that the target has left room for. |
| | **Fail it** | Chosen. The gNB asks again, and the UE is served meanwhile. |
| A target | Fail those that it has not heard are commanded | The command is not ordered with the last state. The model shows a UE that finds nobody. |
| | Fetch the grant again | A prototype did, over a feeder of 50 ms, and calls were silent for 362 ms. |
| | **Keep the snapshot, the secret, the offer and the last state** | Chosen. That is one more record of about 1 kB for each move. |

The proxy now writes a UE's own record once, when the turn ends. A handover had written it up to four times in one turn.

**The test** kills the source, the target or both after every turn of five kinds of handover and of an idle move, at once or for 120 ms with the last turn's output lost. Once the UE has been commanded, it also cuts the edges off from the home. No call is silent for over the outage and 100 ms.

It found that the first message which an edge ever sends another was repeated only after a second. The receiver had no record of that sender, and could not ask. The probe now comes after 200 ms.
The simulation found a repeated last state that reached a UE which had left again. By reasoning, a successor also repeats an end marker, whose loss costs the target gNB's whole wait.

A target's refusal of a UE that had been commanded used to be ignored for 10 s, unless it came from a restart. Any such refusal now ends the handover, and the note that named the lost connection went.

The lab found what the rig's short links hid (bug 2231). A successor waited the usual 100 ms for a last state that had to be asked for and sent again, and went on without it. The downlink then waited a round trip to the gateway, and a call was silent for 262 ms. A successor now waits until it is 300 ms old. A first try with 180 ms still gave up 40 ms too soon on a busy machine.
When both edges restarted in a storm, the last states also came behind 100 kB of repeated messages, most of them taken already (bug 2232). They now go ahead in frames, as they do the first time.

Writing the record at the turn's end broke real edges for four minutes: the rig called `EndTurn`, and the host did not. No test that was run before that landing had a real process in it.

## Forwarded packets

A packet is billed when the source's gNB has it, and that gNB may then forward it through the edges. If the source edge is dead just then, the packet is lost. Those are among the last that the edge sent, so its successor writes off that UE's unproven packets.
That leaves one case (bug 2230). The packet is in the channel, the outage holds it for longer than the target gNB waits for an end marker, and that gNB refuses it. Its proof has been reported by then, and a count never falls.
Sending such packets on the ordinary tunnel would save those of a session, out of order, and not those of a radio bearer. It was not built. The edge cannot know how long a gNB waits, so it would also reorder packets for a gNB that was still waiting.
To take them off the bill needs their names, and neither an Error Indication nor a dead machine's socket gives those. So it is a limit, of the same kind as the radio's loss. The source sends nothing after its command, which bounds it by what that gNB then held. The test demands that bound.

A member that yields loses no packet, but delays them as long as a death does. So its successor writes off the same packets. The lab showed the price: one frame of a call, which that gNB had not forwarded.

That write-off was [taken out again](second-reading-of-the-pair.md#two-changes-that-were-undone). The limit now covers the lost packets too.

## A late verdict

A target waited 2 s for its source's verdict on the last packets, and then billed them (bug 2051). So a timer billed packets.

| option | verdict |
|---|---|
| The source bills those bytes itself, in a branch | A sender's receipt has no branches. |
| Write them off after 2 s, and add them back if the verdict comes | By then a third edge may own the count. |
| Wait for ever | The UE's whole count waited with them. |
| **After 2 s, treat the source as a gNB whose path is down** | Chosen. That state existed: the bytes are billed if they are proven after all, and written off if the UE moves on first. The rest of the count no longer waits. |

The price: a source that dies for good within its verdict leaves those packets unbilled, which is 20 ms as a rule. Its successor owes the verdict, so a restart or a takeover leaves none.
A verdict that comes after 2 s books its bytes to the target's core. The subscriber's bill is the same.
