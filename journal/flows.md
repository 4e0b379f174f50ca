# Flows: who counts a byte, and how

**Problem.** A serving replica added each packet to a counter and saved it every 10 s. Adding is not idempotent, so every copy needed a device to be billed once (spares, tallies,
receipts, fenced originals, the phone's packet fates), and a crash still lost the counter: `kill -9` in a download delivered 104 MB and billed 49. A second leg was impossible on that footing.

## Positions and spans, or numbers and counts

The plan was to stamp each packet with its position in bytes, and to report either spans merged by union or a receiver's running count merged by maximum. Only the second was built; the choice was made on paper.

| | spans | running counts |
|---|---|---|
| State at the home | One span for each hole. TCP against a rate cap makes a hole every 10 to 20 packets, and none can be forgotten while a cut-off plane may still report. | One number for each account |
| A lying phone | Cannot hide what a replica sent | Needs a floor that replicas witness |
| What a stamp needs | A position in bytes | A packet number: 2 bytes as a varint, and a bitmap for a window |

Counts won on state. Their price is that only a last receiver can count exactly: two replicas that each missed a different frame both count too little, and no merging of counts repairs that.
So the gateway counts uplink, the phone counts downlink, and a receiving phone counts its partner's uplink.

Uplink between phones was the hard case. Tried on paper and dropped:

- **Count it at the sender's replica.** It bills packets that a cut or an empty balance stops further on: about 137 kB in `fair-bills` by my estimate, against a bound of 100.
- **Send it round through a gateway.** It is then another flow than the one switched on board, so a handover would double frames. It also needs a gateway where none was needed.
- **Receipts that go back to the sender.** Both phones then need state and retries for each other. Sending the receipt to the sender's home reuses the phone's own reports.

The gateway reports to the home directly, and not through the anchor's log: the session id names the home, and one hop fewer has to survive.

## No slices of credit

The plan had the home reserve credit in slices, as limits on positions. A balance covers both directions and any number of flows, which have no common position, and a slice held by
a plane that has vanished is money that its subscriber cannot use. But all of a session's flows do meet in one place, the phone. So the phone keeps the exact spend, and each replica keeps its own count
to hold a phone that lies. `fair-bills` overspends nothing, with no refill traffic.

What it costs: lost uplink counts as spent until the home writes it off, and a phone that lies or loses its memory can spend again what it spent on board a cut-off plane. [The models](flows-model.md) give the bounds.

## Found on paper, before it ran

A reading on paper found 15 counter-examples in the first draft. The ones that changed the design:

- Merging a spend by maximum and then adding to it counts a packet twice whenever a figure overtakes it. If the phone also takes in the core's figure, the two raise each other for ever. The phone now takes it in only at a new allowance.
- A floor built from acknowledged bytes counts copies that the phone already had. Replicas now get the phone's window with each report.
- A staged target and a released source passed a frame back and forth. Frames have a hop count.
- A fenced copy must leave no mark in the window, or it eats its own repeat.
- Two gateway nodes are two windows. See [packets.md](../docs/design/packets.md#several-gateway-nodes) for what was built. A lease from a majority of the anchor, which the model uses, was not.

## What was guessed wrong

I left prefetching out of the rewrite, expecting the smaller structures to need less of it. `one-storm` took 42 s of node CPU without it and 32 s with it.
