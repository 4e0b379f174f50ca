# Bug 892: downlink that a cut of N3 lost was billed

**Found by** a model that tested the edges from outside.

**How it showed.** With N3 cut towards the gNB for 12 s, a UE paid for 940 kB and got 194 kB. It paid for everything if the cut came before the first packet, or the edge restarted during it.

**Causes.** [The first design](dead-gnb.md) took four things for proof that are none.

| taken for proof | now |
|---|---|
| Uplink, after 500 ms of unanswered Echo Requests | It counts only for a gNB that has never answered one. |
| That a gNB had never answered, though it had never been asked | It is asked at NG Setup, and every second while it is sent downlink. |
| The same, after a restart of the edge | The gNBs that answer are kept in shared memory. |
| A new NG Setup. It raised the path, and the next 600 ms were billed, since the write-off stopped at the round in which the path first went down. | Only an answer raises the path, and the write-off goes up to the round in which it last went down. |

| where to remember that a gNB answers | verdict |
|---|---|
| In each UE's record | That goes to other edges, so it needs a level. And an idle UE's names no gNB. |
| Nowhere: bill nothing until a gNB has answered | A gNB without Echo would carry free data for good. |
| **A segment of its own** | Chosen. An earlier release ignores it. An entry has the gNB's RAN node name, so that another make in its place starts afresh. |

**Cost.** A gNB that has answered Echo and then stops is sent no downlink, though it may be well, and its last 600 ms go unbilled. To the edge it is exactly a gNB behind a one-way cut. TS 29.281 obliges it to answer. A story had demanded that such a gNB be served and billed for. It now demands the opposite.

## A gNB that has never answered, and short cuts

That fix trusted a gNB that had never answered, so 3 s of downlink to one that N3 had never reached were all billed. It also let one answer vouch for all earlier rounds unless the path had gone down: nine cuts of 30 to 590 ms had 112,552 bytes billed for 88,000.

Now one rule does both. A round, which is the packets between two requests, is billed only if both are answered.

| for a gNB that has never answered Echo | verdict |
|---|---|
| Trust it | The bug |
| Send it nothing | It must be served. |
| A key in the federation file that says "trust it" | The bug again for whoever sets it, and a new level of the file |
| Read the UE's uplink for TCP acknowledgements | A UE could pay nothing by using UDP. |
| **Ask in a second way, and bill only what is answered for** | Chosen. TS 29.281 7.3.1 has a G-PDU for no tunnel answered by Error Indication, whose TEID carries the request's number. |

The G-PDU goes only while Echo is unanswered, since a gNB may log each. By their sources, UERANSIM and the kernel module that PacketRusher uses answer Echo. UERANSIM of early 2021 answers neither.

| for a lost request | verdict |
|---|---|
| Write off the round before it | A cut ends within the round after it, which would be billed. |
| Write off only after two in a row | Cuts of up to 60 ms stay billed. |
| **Write off the rounds on both sides** | Chosen. |
| But not if the edge's own socket has overflowed meanwhile | Tried, and taken out as bug 1331: a second reading showed 21,120 bytes billed for 17,600, with one overflow in a cut of 400 ms. An edge whose socket drops answers now leaves those rounds unbilled. With missing answers excused again, `TestACutIsNotBilledThoughTheEdgesSocketOverflowsMeanwhile` prints "21120 bytes are billed, for 18480". It uses no real socket, since the edge is no longer told of overflows. |

**Cost.** Each cut leaves up to 40 ms of delivered downlink unbilled. So a link that loses 1% each way has about 4% unbilled, where 1% was overbilled.

**What is left.**

- A gNB that breaks both clauses gets its downlink free, and `baton status` says so. It sends the edge exactly what one behind a cut does, so one of the two must be misbilled. [It is now billed](evidence-of-loss.md).
- A loss that takes no request with it is billed: [bug 1161](bug-1161-loss-behind-a-living-gnb.md).

**Tests.** `TestDownlinkThatACutOfN3LosesIsNotBilled`, whose stories failed before and `TestAGNBWithoutEchoIsServedAndBilledFor`. A story that demanded a bill for a dead gNB without Echo is gone.

## A move or a restart within 600 ms of a cut

A successor took the unproven bytes in a snapshot, a last state, a standby checkpoint or the books to have arrived. After 200 ms of a cut, 5,368 bytes were billed for 2,728, and a phone that had sent some of them paid too.

| option | verdict |
|---|---|
| Write off whatever is unproven at that moment | Every handover and restart of a call would leave up to 20 ms unbilled, with no fault. |
| The source keeps those bytes in a branch of its own | A sender's receipt has no branches. |
| Prove them before Handover Command | It adds a round trip of N3 to every gap. |
| **At a move, freeze at once and send the last state when they are proven or written off** | Chosen. The wait passes while the UE retunes. Snapshots and standby checkpoints leave unproven bytes out, which is safe since the home keeps a count's greatest reading and the source still reports its own. |
| **At a restart, the books list them, and the next process asks again** | Chosen. It treats them as sent just now. The number of settled rounds is kept for each gNB, so no books need be rewritten at a proof. |

No message has changed. To the target, a last state that waits is a late one, which `spec/edges.pml` has.

**Cost.** One more Echo Request for a handover, at most one in a turn. A prepaid UE is told to go only once its target has the last state, so its gap grows by a round trip of N3, and in a cut its handover fails until the path is down. Any other call in a cut waits 100 ms at its target. The books of a call grow by 48 bytes.

**What is left.** A cut that begins within 600 ms before a restart, and ends before the next process starts. That process receives exactly what it would from a gNB that had stalled, and answered while no edge ran. To write both off would leave the last round of every restart unbilled. It is now a stated limit, to which `TestACutThatEndsWhileTheEdgeIsAwayIsBilledFor700msAtMost` holds it.

**Test.** `TestDownlinkThatIsLostJustBeforeAMoveOrARestartIsNotBilled`. All twelve cases failed before, with "is billed [176 5368], for 176 up and 2728 down" or the like.

**Runs.** After the last fix, the case that first showed it was right three times with real processes, and so was its control.

**A failed try at the rest.** [Writing off the round that a new process inherits](paths/write-off-an-inherited-round.patch) left 11 bills of `TestProceduresThatCrossRestartsAndMoves` 88 to 352 bytes short.
