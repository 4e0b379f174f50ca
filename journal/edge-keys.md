# The keys of a relayed session

**Problem.** A phone derives every epoch's key, renunciation and request from K_AMF. An edge must know K_AMF to speak NAS, and must pass it to the next edge.
The first prototype did just that, in clear on the radio. Every edge that a UE had ever passed could then renounce for it, and take its session for as long as that lasted. No satellite has that power over a phone.

| option | trips to the home in a handover | what changes | |
|---|---|---|---|
| One root, as for a phone | None | Nothing | Any former edge can take the UE. |
| A root for each core | None | Little | The UE comes back to a plane every orbit, and its old edges keep that root. |
| Each grant is staged with its secret locked under the last epoch's | None | The feed, the serving log and the offer | Not built. A spare outlives the epoch that it was locked under, and two edges of one core would both open it. |
| The home answers from memory, with no log | One | One message | Drawn first. An edge that restarts after its commit gets the same secret again, and seals from counter 1 under a used key. |
| **The home logs each secret that it gives out** | One, before the gap | One message, one command, 32 bytes of a relayed session | Chosen |

The trip is in the preparation, while the source still serves. It adds one small log entry to the three that a move already costs the home. With no staged grant it is the same trip that opens the spare.
Giving each secret out once also settled handovers between two edges of one core: the second edge gets a spare there, with no special case.

`spec/edges.pml` has a mutant for each of the three rules. Without the first it takes 4.7 million states to find two edges under one key.

## What the simulation found

- **A proof of surrender made two owners.** The source had thawed, and was surrendered, just as the target woke its grant. The home took the proof to mean that the phone had no epoch, and granted a later one by its own word. One seed in 700.
  That is true of a phone, which has one radio. Relayed sessions now always go by an offer, which also removed a flag and a path from the proxy.
- **That fix starved a new registration.** A prepaid attach has to ask again while the old session is reckoned. The old edge, recalled, got a new spare in each pause, for ever. One seed in 2,000.
  A UE that loses its gNB always leaves such an edge behind, so the first attach that is authenticated now ends the old session's claims.
- **A rescued UE was served under an older profile** than it had seen, since the checkpoint was older still. The secret now comes with the home's version.

## Smaller choices

- A challenge is made for one asker: the phone itself, or one edge. Otherwise an edge that overheard a phone's RES* could fetch its K_AMF, and the limit of four unanswered challenges would hand a phone's challenge to an edge.
- Under the null scheme the edge conceals the IMSI with profile A. That costs it two scalar multiplications, and spares the radio a new message with an IMSI in clear.
- Profile B's key is derived from the home key. A second secret would have to be enrolled, backed up and restored, and federations that exist would lack it. The standard's example (TS 33.501 C.4.4) is the test.
