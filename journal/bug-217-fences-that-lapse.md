# Three fences that lapse (one fixed, one narrowed)

**Found by** a model that read the code and the manual for weakened promises. None has been seen with real processes. The table is from when the options had only been weighed.

| fence | why it lapses | options |
|---|---|---|
| A receiver fences an address's earlier session only for 5 s after the later one's last packet. `TestAnEarlierSessionStaysFencedWhileTheLaterOneIsQuiet` | Sessions are numbered when they are challenged, and may get an address in another order. A restore can number them anew. | A fence for good would then shut the *right* session out for good. The home would first have to make numbers rise for each address, across restores too. |
| An anchor replica that restarts has forgotten a ticket, until it is shown again or the home's route arrives. `TestAReplicaThatHasRestartedStillRefusesAnOwnerThatATicketHasFenced` | A ticket is taken from a packet, inside the handover's gap, and is not logged. | Logging it before the packet goes on puts a disk in every gap. Logging it afterwards only shortens the window. The last receiver still fences. |
| A stalled gateway node sends out up to 400 ms of an old epoch after its stand-in has sent a later one | Gateway nodes share nothing. | They would have to agree before each packet. |

## The first fence now holds for good

**Fix.** The home keeps, for each of 1,024 rows that the addresses share, the highest session that has ended there (`home/succession.go`). It gives no address to a session with a lower number. So a receiver needs no timer, and `outlivedFor` is gone.
A restore is no obstacle after all: it ends every session and restarts every gateway node, and their memory goes with them.

| option | verdict |
|---|---|
| Raise the epoch of an overtaken session above the last holder's | It delays nothing. But an epoch would jump by thousands, and a restore allows for 20 a second. |
| One figure for the whole home | Phones that attach and detach quickly would keep a slow one out for good. |
| A figure for each address | 8 bytes for each of millions, in every snapshot |
| Shared rows | Chosen. An overtaken attach is repeated 0.7 s later, and is offered the next address. If there is no other, it waits for its next challenge. |

**Test.** `TestAnEarlierSessionStaysFencedWhileTheLaterOneIsQuiet` at a gateway, and `TestAnAddressNeverGoesToASessionThatIsEarlierThanItsLast`.

## The stalled gateway node: two attempts, and why there is no fix

`TestAGatewayNodeThatHasStalledSendsOutNoEpochBelowItsStandIns` now shows it. A stand-in can send 90 ms after a stall begins, so a node would have to drop all that is older.

| attempt | result |
|---|---|
| Drop what has waited 80 ms, and not 400 | The bug still shows. A node sees how long a datagram lay in its own socket, and not how long a link held it. |
| Also take a datagram's age from the confirmation that it carries | The bug is gone from that script, and 25 of 63 scripts of gateways fail. A quiet link looks like a stalled one, so a first packet is lost, and some phones never get through. |

Neither could be whole. A process can be paused between its last check and its write, and nothing that it does beforehand covers that. Only the far end sees both nodes, so only it could fence.
The other way is to let no stand-in send until the first node is known to be dead, which drops every call of a node that dies. The lab's contract judges each last receiver by itself, and that holds.

## The anchor replica: why no fix is whole

A replica may be the only one that has been shown a ticket, pass the packet on, and be restarted on an empty disk. Its next life and its siblings have then had the same inputs as in a run with no ticket, where they must carry the old owner.
Only a commit before the first packet tells the two apart. That puts a quorum's disks into every handover's gap, and stops calls that move while the anchor elects.

## The anchor replica: the ticket is now logged

The window lasted until the ticket was shown again or the home's route arrived: for as long as both cores were cut off from the home. The simulation showed that it also lost packets.
After a rolling restart of the anchor, an idle phone's downlink went to its old core.

**Fix.** A replica whose fence is still ahead of its log after 1 s has the leader log the ticket's route, and asks again each second (`anchorpath/tickets.go`). The home's route no longer lowers a logged fence.
The window is now that second and one lazy commit, about 1.3 s, or longer while the anchor has no leader. Siblings that missed the ticket get the fence too.

| option | verdict |
|---|---|
| Log every ticket at once | The window is 250 ms. But each handover adds up to three commands to a ground log, and the home's route makes nearly all of them needless. |
| A restarted replica asks its siblings | It loses the fence if they restart in turn before the route comes, or never saw the ticket. |
| The home tells the anchor of each grant, and a restarted replica refuses those sessions until the target has answered | Whole. But a rolling restart beside a cut-off target would stop every staged call, which `cut_off` forbids. |
| Log it when the route is overdue | Chosen |

**Cost.** A new command and message, `anchor.Shown`. An ordinary handover adds nothing to the log. A replica keeps 24 bytes for each ticket of the last second.

**Tests.** `TestAReplicaThatHasRestartedStillRefusesAnOwnerThatATicketHasFenced`, `TestAnAnchorThatRestartsKeepsATicketThatTheHomeHasNotHeardOf`, and `spec/run fences LOG_TICKET`.

## The anchor replica: it asks its siblings

A target shows its ticket to every anchor replica, so in that second the fence is in three memories. A replica that restarts now asks the other two (`driver/fences.go`).
It needs no timer and does not wait. Its question goes ahead of every other message to a sibling, the answer is queued at once, and a lane keeps its order. So the answer comes before anything from that sibling that could give it a forwarding lease.

| option | verdict |
|---|---|
| Log every ticket at once as well | It would cover a whole shard that restarts, from about 250 ms on. But it adds up to three messages and an entry to every handover. Only a shard of one replica does it, since that has nobody to ask. |
| Log at once while a sibling is down | The other sibling still remembers. It would add work to a storm just when a node has died. |
| Hold the lease back until all have answered | It needs a timeout for a dead sibling, and delays every restart. |
| Ask, and rely on the lane's order | Chosen |

**What cannot be closed.** The fence is lost if every replica that was shown the ticket restarts within about 1.3 s. The last receiver still fences.

**Tests.** `TestAnAnchorReplicaThatRestartsAtOnceHasTheTicketFromItsSiblings` passes for 20 seeds, and fails for 10 of 10 if nobody is asked. `TestAReplicaThatRestartsAtOnceStillRefusesAnOwnerThatATicketHasFenced`, and `spec/run fences ASK_SIBLINGS`.

## The anchor replica: a slower sibling (ruled out)

A model that read level 4 doubted this: a lease needs only the leader, so a fence that only the other sibling has might come after it.
A fix was written, which held the lease back for up to 1.3 s. Its test showed that it did nothing, and it was dropped. A replica asks for no lease until it has [recovered](../docs/design/replication.md#recovery), and that takes an answer from every sibling, or 4.2 s in a shard of four or more. Each answer comes behind that sibling's fences.
Only one of the last two voters recovers on its partner's word. The third has then been lost to the shard, so this is the case in which no living replica has the ticket.

**Test.** `TestAnAnchorReplicaThatRestartsWaitsForASlowSiblingsFences`.
