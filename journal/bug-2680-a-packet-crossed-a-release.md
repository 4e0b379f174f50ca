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
