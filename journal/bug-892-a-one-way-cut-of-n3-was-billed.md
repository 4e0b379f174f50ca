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

**What is left.** A gNB that N3 has not reached since the edge's machine started cannot be told from one without Echo, which must be served. Its downlink is billed: `TestNothingIsBilledForAGNBThatN3HasNeverReached` is expected to fail. A cut of under 600 ms is billed too, since one lost answer says nothing of the packets before it.

**Tests.** `TestDownlinkThatACutOfN3LosesIsNotBilled`, whose five stories failed before, and `TestAGNBWithoutEchoIsServedAndBilledFor`.
