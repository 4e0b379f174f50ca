# Bug 891: an Xn path switch gave a UE another subscriber's session

**Found by** a model that tested the edges from outside.

**How it showed.** A gNB handed its UE by Xn to a gNB of another edge. That edge switched the path of its own UE with the same AMF UE NGAP ID. The UE that moved got all of a stranger's packets, and the stranger paid.

**Cause.** That ID is all that a Path Switch Request says of its UE: it names no source gNB, and has no MAC. All edges share one GUAMI, and each fresh one counted its IDs from 1. So did one whose machine had restarted.

| option | verdict |
|---|---|
| Draw IDs at random | With 25,000 connections at each of two edges, and a gNB that hands them all across, some switch hits a stranger 14% of the time. |
| A GUAMI for each edge | A UE would register at each change of satellite. |
| The core's number in a fixed 14 of 40 bits | Some gNBs keep an ID in 32 bits. |
| Hold the downlink until the UE has answered a protected NAS message | It is the only proof, and would add a radio round trip to every Xn handover's gap. |
| **The core's number, bits reversed, at the top of 32 bits, and a serial that begins at random** | Chosen. With the bits reversed, a range only narrows as cores are added. Up to 63 cores a serial has 26 bits. |

**The other handlers.**

| message or ID | finding |
|---|---|
| All that name a connection, NG Reset, Error Indication, Handover Failure | `find` and `named` already demand that it is the sender's. |
| NG Setup | **Wrong.** The edge said that it had retained the UEs whenever the gNB had, also after a reboot. The gNB then kept stale IDs for good. It now says so only if it has a connection of that gNB. |
| A gNB's downlink TEID, in any answer | **Wrong.** If a gNB gave the TEID of a UE that it had lost to another, the edge sent both UEs' packets there. It now releases the first. |
| Uplink TEIDs | Random, and taken only from the tunnel's gNB. |
| 5G-TMSIs | Two UEs may share one, and the MAC tells them apart. Two unauthenticated callers have no MAC, and share one with a chance of 2^-32. |

**After a reboot.** Between a reboot of the edge's machine and the source gNB's next NG Setup, a stale ID met a live one by chance: once in 67,000 such handovers, with 1,000 connections.

| option | verdict |
|---|---|
| Refuse path switches until every listed gNB has set up | One gNB that is off would stop all Xn handovers. |
| Take the serial from the wall clock | It wraps within hours, so a stale ID is as likely to be met. |
| **Keep the serial in the file of 5G-TMSIs, and go on 2^17 beyond it** | Chosen. `TestAnEdgeThatHasRebootedGivesOutNoIDAgain` printed "of 100 packets their UE got 0, and another UE 100". |

**After the loss of the disk too.** The serial then began at random, with the same chance.

| option | verdict |
|---|---|
| Derive it from the core's clock or log index | Either wraps, and says nothing of where the last process had got to. |
| Answer no NG Setup until the core has given a serial | An edge whose core is down could not even tell UEs to try later. |
| **The core's log reserves blocks of 2^18, one at each start and one when half is used** | Chosen, from level 6. It covers an old disk too. |

A connection that opens before the core has answered has a random ID. Its path switches are refused until every listed gNB has set up, which ends their stale IDs.

**What is left.** A connection that has outlasted 2^26 later serials, of which a start uses up to 2^18; the cores' passing 63, 127 and so on; and an edge that loses its disk together with all of its core's.

**Cost.** None. Rescues and roamers' visits now have 24 random bits in a request's number, in place of 32.

**Test.** `TestNoIDGivesAUEAnothersSession`. Its four stories all failed before. One older story took the first ID to be 1, and now asks the gNB.

**Runs.** After the last fix, the case that first showed it was right three times with real processes, and so was its control.
