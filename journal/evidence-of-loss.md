# Only evidence of loss takes downlink off a bill

**The problem.** Downlink was billed only once the gNB had answered Echo Requests with the right numbers, and a handover's last state waited for that.
OpenAirInterface's gNB swaps the two octets of the number. The edge took it for a gNB that answers, matched no answer, and wrote every round off.

| its own gNBs and UE, three handovers between two cores | gaps, ms | sent | heard | billed |
|---|---|---|---|---|
| 0.7.0 | 947, 968, 995 | 61,000 | 46,900 | 0 |
| Now | 154, 158, 173 | 61,000 | 61,000 | 61,000 |

## What counts as an answer

| option | verdict |
|---|---|
| Count at N3, and ask nothing | It deletes about 600 lines, but a cut of N3 billed 5,368 bytes for 2,728. |
| Try the number both ways round | From round 256 on, a swapped number can be another awaited round's. |
| Learn each gNB's byte order from its first answer | One more thing to keep through a restart |
| Numbers whose two octets are equal | Only 256, which is 5 s of rounds. A gNB can stall for longer. |
| **14 bits, with the top bit set in one octet and clear in the other** | Chosen. It reads the same both ways. Zero is no such number, and a gNB's own count of its answers is never the latest. |

A gNB now counts as answering only after it has named the latest request. Until then it has no rounds, and is billed for what it is sent, as by any 3GPP core.
That turns [bug 892's](bug-892-a-one-way-cut-of-n3-was-billed.md) choice round. A gNB that N3 has never reached looks just the same, and is now billed too. It has never carried a packet, and `baton status` names it, so it is noticed. Free downlink was not.

## The last packets of a handover

| option | verdict |
|---|---|
| Wait for the answer, as before | A gNB that answers late lengthens the gap, and a prepaid UE's handover fails. |
| The source keeps them, and the target counts in a new branch | A sender's receipt has no branches, and every handover would add a row at the home. |
| The target takes them on trust | 5,368 bytes billed for 2,728, in a cut |
| **The last state lists them, and the source sends a verdict** | Chosen. The target treats the source as one more gNB, so the write-off is the code that there was. It costs one small message for a UE that has had downlink in the last 20 ms, and saves an Echo. |

With no verdict in 2 s the target bills them, since nothing shows them lost.

**A wrong guess.** At first the target reported its own bytes while it waited. Bills were exact, but `TestBytesAreBookedToAPlaneThatReportsThemLast` found 500 and 1,000 bytes booked to the wrong plane: the home books a rise to whoever reports it first.
Such a count now stands still until the verdict, and so does the reading that closes the source's epoch. That was not enough, since the report that a target has saved at once went before the verdict. It now follows it.

## Packets that the gNB refuses

One run of bug 792 billed 149 UEs for a few frames that never reached them, while the lab's gNBs read N3 672 ms late. A source's connection is released at most 500 ms after its UE has arrived.
So a gNB that late has dropped the tunnel before it reads the last packets. It refuses each by Error Indication, and then answers the Echo behind them, which proved them.
That was reasoned from those figures and shown in the edge's rig. The starved run was not repeated.

| option | verdict |
|---|---|
| Release a connection only once its packets are proven | It covers only the edge's own releases, and a gNB that forwards nothing would then drop those packets without a word. |
| Take back one packet for each indication | It needs a record of every packet, and a gNB may limit its indications. |
| **Write off what is unproven of that UE at that gNB** | Chosen. Up to 20 ms that the gNB took before it dropped the tunnel go unbilled too. |

## How often to ask (bug 800)

Ten calls at one gNB for 3 s; and nine cuts of 30 to 590 ms, with 88,000 bytes delivered around them.

| a request follows a packet within | requests | billed | a cut can be billed if shorter than |
|---|---|---|---|
| **20 ms** | 147 | 86,328 | 20 ms |
| 50 ms | 49 | 84,568 | 50 ms |
| 100 ms | 30 | 79,992 | 100 ms |

Longer rounds make the bill worse in both directions, and none comes near the standard's one a minute. So 20 ms stays. What went is every request that no bill needs:
one for each handover, ten a second beside the rounds', one after each burst, and all but one a minute to a gNB that never answers.

A gNB that limits or reorders its answers came next: see [A limit is not a cut](a-limit-is-not-a-cut.md).

## The rules at level 6

Uplink is counted by its receiver, as for any phone. Downlink is counted when the edge sends it on N3. A packet that is kept for a page or a handover is not counted until then, and one that a gNB forwards is not counted again.

Only evidence of loss takes a counted packet off the bill. That is an Error Indication for its tunnel, or a GTP-U Echo Request, before or behind it, which goes unanswered by a gNB that is known to answer. A limit on Echo depends on how much the edge asks, and a cut does not, so bursts of requests tell the two apart. The request behind follows within 20 ms, and the packet is not reported until then. After 600 ms with no answer the gNB's path is down, and the edge keeps further downlink.

| the gNB | the packets that it has not answered for are |
|---|---|
| Has never answered | Billed at once |
| Answers every request late, or the edge's own socket has dropped the answer | Billed |
| Skips a request, or answers none for 10 s | Taken off the counts of the UE and of any phone that sent them. Their credit comes back. |
| Refuses one by Error Indication | Likewise, for that UE |
| Is down when the edge is stopped, or a UE registers afresh or [leaves with little credit](late-proof.md#a-ue-that-leaves-a-silent-gnb) | Likewise |

No handover waits for an answer. A last state lists those packets, and the target reports them when the source has sent its *verdict*. They wait for that through later handovers, and go unbilled only if the source loses its records or is away for 30 minutes. `spec/verdicts.pml` is the model.
An edge that is stopped waits for one more answer. One that restarts takes the packets over, and bills them if the gNB answers its first request.

The home keeps the greatest reading of each count, so only one edge at a time may add to one. An edge that thaws, or goes on without a last state, counts in a new *branch*, and the bill is the sum of the branches.
An edge that the UE has left hands in whatever no core has saved, as a late report. An account has room for 1,024 branches. Once half are used, the home ends the session at its next handover, and the UE registers again.
