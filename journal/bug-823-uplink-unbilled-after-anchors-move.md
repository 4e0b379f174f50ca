# Bug 823: a gateway that dies behind a lossy link leaves too much unbilled

**Fixed by [a mirror](mirrored-gateway-counts.md),** for a node that has a sibling. What follows is from before that.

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

## A second that failed: holding only a session whose Ack is lost

The node notes when each Ack left, and for which replica. One is in doubt if it left between two reports of the mesh that lack a datagram, or if only another replica has confirmed later ones.
It repeats just those, and holds a session once 100 ms of its packets have no other Ack. It goes by today's reports, which count the missing datagrams and do not name them. Names would put fewer Acks in doubt, and so hold less, and no sooner.

A call and some sparse senders, 1.5 s of loss, and then the kill. Seeds of 8 that left too much unbilled, and packets of the loss's first second that never went out:

| loss | senders | today | with the attempt | packets lost with it; today none |
|---|---|---|---|---|
| 10 and 30% | 1 and 40 | 0 | 0 | 0 |
| 70% | 1 | 4 | 0 | 2 of 480 |
| 70% | 40 | 3 | 0 | 48 of 3,600 |
| 90% | 1 | 7 | 3 | 111 of 480 |
| 90% | 40 | 7 | 5 | 1,240 of 3,600 |

So it too only makes the fault rarer. It drops up to a third of the uplink whether or not the node then dies, to save under a second of the bill if its machine does. The eight seeds that still failed were not traced.
The patch, with its script, is `paths/hold-sessions-with-lost-acks.patch`.

## No one fix for all of a gateway's losses

Bugs 218, 591, 823, 952 and 954 all have a count that only the gateway knows. They differ in what survives it.

| what survives | bugs | |
|---|---|---|
| The machine | 952, 954 | Fixed, by putting more on the slate. |
| Only the anchor, over 100 ms away | 218, 591 | [No fix is possible.](bug-218-liars-and-starved-gateways.md#why-the-other-two-have-no-fix) |
| Only the anchor, behind heavy loss | 823 | Two attempts have failed. |

The mesh's reports already say *how many* datagrams are missing since the last report. That is too coarse for a busy node: with 20 datagrams between reports and 10% loss, seven Acks of eight would be in doubt. This was reckoned; the second attempt was not run at such a load.
