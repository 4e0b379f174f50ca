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

**A connection that outlasts the serials.** At 1,000 connections a second, the 2^26 serials come round in 19 hours. A living process passes over the IDs that it has, but one that has just rebooted cannot.

| option | verdict |
|---|---|
| Give the connection a new ID, by UE Context Modification | It asks of a gNB what few have been seen to do. |
| Log the oldest living serial too | It changes the core's log, and then only refuses handovers. |
| **Release a connection at half the serials, or seven eighths in a call** | Chosen. The edge looks once in 2^18 serials. The UE's next packet opens another connection. |

**After the loss of the core's disks too.** The core then begins at random. The edge sees that, and refuses path switches while a listed gNB has not set up, for up to 15 minutes. A new federation looks the same, so it has that wait too.

**What no core can do,** for a second reader. With every disk gone, nothing names the old IDs, and a Path Switch Request names neither its source nor a secret. To refuse until every gNB has set up would let one that is off stop all Xn handovers for good, in every new federation.
So a gNB that keeps a UE connected for over 15 minutes with no N2, and then hands it over by Xn, meets another's ID with a chance of one in 67,000 for each 1,000 connections.

**After the federation had grown.** A range narrowed at 64 and 128 cores, and a new edge got the half in which older connections lay.

| option | verdict |
|---|---|
| Release the connections outside a range when it narrows | An edge that is cut off hears of that late, while the new edge already serves. |
| A prefix code, with wide ranges for the first 32 cores | It fits only 544 cores in 32 bits, and the later ones need the narrow range's care anyway. |
| **A fixed 22 bits of serial, below the core's number** | Chosen. It is also less code. 1,023 cores fit in 32 bits. |

The serials now come round 16 times as soon: in 70 minutes at 1,000 connections a second. So a block is 2^16, and the chance that is left above is one in 4,000 for each 1,000 connections.

**Cost.** None. Rescues and roamers' visits now have 24 random bits in a request's number, in place of 32.

**Test.** `TestNoIDGivesAUEAnothersSession`. Its four stories all failed before. One older story took the first ID to be 1, and now asks the gNB.

**Runs.** After the last fix, the case that first showed it was right three times with real processes, and so was its control.
