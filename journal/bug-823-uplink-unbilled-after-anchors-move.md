# Bug 823: a gateway that dies behind a lossy link leaves too much unbilled

**Open, and traced.** `TestAGatewayThatIsKilledBehindALossyLinkLeavesLittleUnbilled` shows it, and depends on no seed's draw of faults.

**Found by** the simulation, in one of 11,050 random reshapes: seed 14001 of `TestReanchoringSeeds`, at release 0.6.0. Of 3,000 bytes of uplink none was billed, where 2,000 may go unbilled.

**The first guess was wrong:** that an anchor parted with a gateway's counts before it had handed them home. The reshape plays no part.

| time, s | what happened |
|---|---|
| 31.31 | The gateway's links out begin to lose 90%. |
| 31.83, 31.90, 31.96 | It sends out three of the phone's packets. Every Ack of those is lost. |
| 31.90 | One frame of another phone's call gets through, so the anchor's confirmations advance, and held packets are let go. |
| 32.02 | It dies with its machine. |

**Cause.** A gateway sends packets out while its anchor confirms *some* later datagram. It takes that to mean that the earlier Acks have arrived, which holds through a cut and not under loss. A script with a call beside a sparse upload leaves 700 ms unbilled, where 100 are promised. With no loss, 20 seeds of it keep the bound.
