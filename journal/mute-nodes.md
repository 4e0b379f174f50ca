# A node that the phones stop hearing

**Problem.** One `tidewater-peak` run with no planned fault dropped 815 calls. They were all the calls of one replica of one plane, and only their downlink, for 1.1 s.
That fits a one-way loss between two machines; its cause was not found. The phones had moved their uplink to a sibling, but the anchor still reached the first replica
and went on using it. The manual listed this as a limit. In the simulation the call was silent for the whole 6 s of such a fault.

| option | verdict |
|---|---|
| A sibling transmits the first replica's datagrams for it | Not built. A phone that heard them would keep sending to a replica that may not hear it, and a full datagram does not fit a frame. |
| The anchor follows the uplink | Not built. On-board calls have no anchor, and a phone returns only when its own replica speaks, which it then never would. |
| The sibling tells the first replica, which passes the downlink on | Chosen. Both directions are then on one meter. A settled frame pays for one flag. |

The silence is now about 200 ms at worst in the simulation.

**What failed.**

- Passing the downlink on at the first stray packet left a frame unbilled in a few fault-free handovers: a phone strays for one round trip whenever a sibling answers first.
  The first replica now calls the phone back for 15 ms, and meters the originals of its own spares.
- Probing sooner in a call saved 30 ms, and was removed. It showed an older fault, with no failure involved: a probe made a sibling answer, or give the ticket, before the carrier.
  The phone then repeated packets free that nobody had metered. An upload met that in about one handover of 40 that were aimed at it.
- Having siblings hold the ticket back for 50 ms left 2 in 400. Asking the carrier first left none in 1,500, and is in the phone alone.

**Still open.** A node that the phones hear, and that does not hear them, keeps their uplink and loses it.
