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

## An attempt that failed: repeating Acks under loss

Holding a session's packets until its own Ack is confirmed [drops calls](bug-218-liars-and-starved-gateways.md#the-exact-rule-tried-again). This attempt holds nothing more.
For a second after a sign of loss, the node repeats the Acks of the last 200 ms every 10 ms, by both legs, for up to 32 sessions. Whichever datagram advances the confirmations is then likely to have them.

Seeds of 40 that left too much unbilled, in the test's script with one sparse sender, and with six:

| loss | today | the sign is a held packet | or a loss that the mesh has measured |
|---|---|---|---|
| 10, 30 and 50% | 0, 0 | 0, 0 (at 30%) | Not run |
| 70% | 5, 5 | 4, 4 | 0, 0 |
| 90% | 27, 31 | 1, 1 | 1, 0 |

No run lost an uplink frame of the call, of 1,200 in each. It is still not in the code:

- It only makes the fault rarer.
- It makes work out of trouble. When a gateway stalls, `TestTroubleMakesNoWork` counts 1.42 times the records of a calm storm, and fails.
- It helps 32 sessions, which is all of a test's and few of a real node's. Without that cap each session costs 200 notes a second, on a link that may be losing because it is full.

The patch is `paths/repeat-acks-under-loss.patch`.

**What is left to try.** The mesh's reports could name the datagrams that are missing. A node would then repeat only the Acks that were lost, and hold only a session whose Ack is *known* to be lost, which a slow path never causes. That changes a message.

## No one fix for all of a gateway's losses

Bugs 218, 591, 823, 952 and 954 all have a count that only the gateway knows. They differ in what survives it.

| what survives | bugs | |
|---|---|---|
| The machine | 952, 954 | Fixed, by putting more on the slate. |
| Only the anchor, over 100 ms away | 218, 591 | [No fix is possible.](bug-218-liars-and-starved-gateways.md#why-the-other-two-have-no-fix) |
| Only the anchor, behind heavy loss | 823 | A fix may exist. |

The mesh's reports already say *how many* datagrams are missing since the last report. That is too coarse for a busy node: with 20 datagrams between reports and 10% loss, seven Acks of eight would be in doubt. This was reckoned, and not built.
