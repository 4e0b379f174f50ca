# Bug 2680: a packet crossed the release of an inactive UE

**The problem.** In about 4 of 11 full runs of `standard-storm` with pairs, one UE was stranded. The report did not say which, and now does.

Six more full runs stranded none. But a UE is stranded only if its wait meets the run's end, so three smaller runs were searched for any wait of over a second. One had this:

| s | the UE |
|---|---|
| 27.154 | Is handed over, and then has no traffic |
| 29.189 | Is sent the packet that is to show that its move has worked |
| 29.244 | Its gNB takes that packet, but has just released it. The edge bills it. |
| 32.189 | Is sent the next, and is paged |

**The cause.** The gNB asks for a release after 2 s without traffic, and that request crossed the packet. The edge sent the packet and then the command, but N2 and N3 are separate ways, and the command was read first.
The same at 31 to 33 s strands a UE. That the four runs took this way is inferred, since their records are gone.

| option | why not, or why |
|---|---|
| The lab's gNB reads N3 to its end before each command. | A real gNB's user plane is another thread or machine, and it drops what it has yet to transmit. The lab would be kinder. |
| The lab repeats its packet sooner. | The loss and the bill would stay. |
| Ignore such a request, since the UE is not inactive. | A gNB need not ask again. |
| Delay every release. | Nearly all have nothing on the way. |
| **Hold new downlink, and wait 100 ms, if the gNB has yet to answer for a packet.** | Chosen. To the gNB it is a slow N2. A later packet pages the UE. |

A gNB that answers no Echo Request has no unanswered packets, so its releases do not wait. Uplink that crosses a release is still lost, in the gNB, and is not billed.

## Bug 2681: a call crossed it

With all 2,625 calls dialled at once, half of the runs dropped 3 to 50 before any storm. Those UEs had attached just 2 s before, so their gNB was asking to release them.
The first frames passed, the release came, and the Service Request then waited 300 to 1,100 ms behind all the others. Four slower processors never showed it.

| six runs each, in turn | calls dropped |
|---|---|
| Before | 0, 0, 0, 39, 50, 13 |
| A UE that is talking when its request is read is not released, as TS 38.413 8.3.2.2 allows | 0, 1, 2, 2, 0; and 12 on a host that stalled the edge |

The rest had spoken only after the command was sent. Such a UE's next first message now passes the queue.

**What failed.** To ignore the request at once left a UE connected that had just hung up, and a gNB need not ask again. So the edge looks again after 400 ms.
The test gNB used to hand over no UE whose release it had asked for, for ever. It now waits a second.
