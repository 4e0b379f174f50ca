# Bug 1221: a restart billed downlink that the edge knew to be lost

**Found by** a model that tested the edges from outside.

**How it showed.** Cut N3 under a download, and stop or kill the edge between 0.6 and 10 s later. The UE got 805 kB, and was billed 1,372 kB.

**Cause.** An edge waits 10 s to learn whether a gNB had only stalled. Its checkpoints and books had the whole count meanwhile, and only its memory said how much was unproven. A stopping edge trusted it all.

| option | verdict |
|---|---|
| Write off when the path goes down | A gNB that stalls delivers 600 ms free. |
| Store the unproven rounds | It changes three formats, and the next process has no use for them: the answers went to the last. |
| **Leave them out of what is stored, while the path is down** | Chosen. The records are written anew when it goes down, and when it comes back. |

**Cost.** A checkpoint for each UE that had such bytes. If the gNB had only stalled and the edge restarts meanwhile, they go unbilled.

**Test.** Three stories of `TestDownlinkThatACutOfN3LosesIsNotBilled`.
