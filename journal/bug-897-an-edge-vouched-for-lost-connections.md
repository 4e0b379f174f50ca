# Bug 897: an edge vouched for connections that it had lost

**Found by** a model that tested the edges from outside.

**How it showed.** After a cut of N2 for 30 s, or a reboot, the edge agreed that its gNB should retain UEs which it had dropped. They stayed connected, so they heard no page.

**Cause.** NG Setup Response echoed the gNB's flag.

**First fix, and why it was not enough.** The edge agreed only if it had some connection of that gNB. That passed the case, which has one UE. But retention is all or nothing: one connection that the edge has kept vouches for every one that it has lost. It loses one when a release goes into an association that is already dead (it waited 5 s, and SCTP takes 10), when it restarts with a release under way, and in [bug 902](bug-902-a-restart-stranded-a-ue-between-gnbs.md).

**Fix.** The *roster*: 16 bytes of shared memory for each connection, from before its gNB hears of it until the gNB has let it go. The next process releases each entry that no restored UE has. A release that is not confirmed is repeated after the next NG Setup.

| option | verdict |
|---|---|
| Refuse retention whenever in doubt | One handover under way would make every UE of the gNB idle, and cut its calls. |
| NG Reset for "all but these" | NGAP has none. A partial reset needs the IDs, as a release does. |
| More IDs in the UE's record | That changes a format which 0.6.0 reads, and misses connections that have no UE. |
| Keep an unconfirmed connection for 20 s | Tried. It held 14,000 connections and timers after a flood, and five stories failed their check for leaks. |

**Cost.** One more file of shared memory, and three small writes for each connection. After a process of 0.6.0 there is no roster, and only the UEs' records are used.

**What a gNB must do itself.** The edge cannot know of a Path Switch Request that was lost. A gNB that gets no answer has to release that UE.

**Also** `TestUEsAreReachableAfterAnyLoss`, which loses messages at random steps and then reaches each UE by downlink alone. 600 seeds pass.

**Test.** `TestAnEdgeAndItsUEsComeToAgree`.
