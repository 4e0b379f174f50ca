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
