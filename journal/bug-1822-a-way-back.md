# Bug 1822: a call died with the core that it had just been handed to

A UE had a refuge only at the core that it was due at. Once it had arrived it had none, so the death of its new core silenced it for good, though the core that it had left was alive and one crosslink away.

| option | verdict |
|---|---|
| Hand the UE back | Only its gNB can begin that, and it has no reason to. |
| Have the source keep its epoch alive, and relay N3 | Two edges would hold one session for the whole window. |
| **The target edge makes the source's core the UE's refuge, until the window closes** | Chosen. It is the flight of bug 514 in the other direction, and needs one more field in the request. |

`spec/edges.pml` first gained that flight, also before the home has heard of the commit. It holds. With real processes the call was silent for 0.21 s, in one run.
A call that waits for its command already listens to both cores, so one that is sent to a dead core leaves it at once.

## The way home, and to another shard

A refuge that the UE is not due at must be left again, or the call would cross a crosslink for as long as it lasts. That is the same need as a shard that is being retired: a new epoch, with no handover.

| option | verdict |
|---|---|
| Take the shard's ticket, as a phone does | A ticket has no secret, and the shard stops serving before the edge has fetched one. |
| Leave, and search | The trip to the home is then silence, 90 ms in the lab. On one core, the old shard's next packet would also pull the phone back. |
| **Fetch the secret and the offer while served, and then renounce** | Chosen. It is what a handover's target does. |

It waits for 10 s after a snapshot, and no handover begins while it awaits its secret: either request would withdraw the other's grant.

**A wrong guess.** It first refused to move to a core whose beacons said that it could offer no grant. A closed shard says just that, so nobody left it.

**Found by reading.** The home puts an edge's grant on the shard that its own file names, while the phone asked the shard that had served it. After a core had gained a shard, each would have withdrawn the other's grant. A relayed phone now takes the offer of any shard of the core that it asks.

## A target that is cut off

**With its edge.** Nothing then reaches its gNB, so the source must not send the UE. It went by whether the mesh still reached that edge, which it does for 700 ms after a cut. Most UEs are told to go within 30 ms of their target's answer, but the ends of a call wait for each other for up to 3 s.

The source now keeps a datagram on its way to the target while a UE waits, and puts the command off as soon as the answers are overdue. Overdue answers alone fail no handover, since a busy edge has those too: after 800 ms the UE goes, unless the mesh has given the edge up. What is left is a cut within about 200 ms before the command, or after it. No core can mend that.

**Its core alone.** That still sends beacons. The call goes back once those say that the anchor is lost, after 0.7 to 1.8 s in the simulation. The promises except that for every call, moving or not.
