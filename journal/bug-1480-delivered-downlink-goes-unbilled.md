# Bug 1480: downlink that a UE heard goes unbilled (a limit)

**Found by** a model that compared the promises with the known issues. The limits admitted it, with no row and no test.

**How it shows.** A UE is sent 88 bytes every 10 ms for 1.5 s, and then comes the fault.

| fault | heard | billed | bound |
|---|---|---|---|
| The edge's machine dies. | 13,112 | 12,584 | 600 ms |
| The gNB dies. | 13,112 | 13,024 | 20 ms |
| The edge does not hear the gNB, which still gets packets. | 18,568 | 13,024 | 600 ms |
| One Echo Request is lost. | 22,088 | 21,824 | 40 ms |

With no fault each bill is exact.

**Cause.** A standard UE reports no counts, and GTP-U acknowledges no packet. So an edge bills a round of packets only when the gNB has answered the requests on both sides of it: [bug 892](bug-892-a-one-way-cut-of-n3-was-billed.md).

**Why the last three cannot be exact.** For each there is a second run in which the packets were lost too, and in which the edge receives the very same datagrams at the same times. One bill must do for both. Nobody may pay for what was not delivered, so it is the lower.

**The first** has two parts. The last round is the same case. The rest is proven, and waits up to 500 ms for the next report to the core. A report after every round would shrink it to a round trip and never to nothing, for 25 times the entries in the core's log.

**Test.** It is now a stated limit, to which `TestDownlinkThatAUEHeardGoesUnbilledOnlyWithinItsLimits` holds it. The bound for a gNB that is not heard was wrong, as the table shows: a path is looked at every 100 ms, so it is 700 ms.
