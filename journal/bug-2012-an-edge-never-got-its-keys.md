# Bug 2012: an edge never got the keys of a session that its core served

**Found by** the audit's `edges` on two full processors, in a try at [bug 1316](bug-1316-untraced-with-standard-ues.md).

**How it showed.** Six UEs failed the roll call, and four were read. One had its request dropped, and asked again after 15 s. The other three had begun to register under a starved edge.
They got "congestion" about 105.5 s into the run, though the processors had been idle for 4 s, and had a session 10 s later.

**Reproduced** in the edge's rig, with 240 draws of a fault that lasts 2 to 8 s and begins up to 150 ms into a registration. In 16 the UE was refused so, and waited 13 to 18 s after the fault had ended.
All 16 had cut the way to the edge, between 30 and 57 ms. A slow edge, or a loss of 80%, never did it. That the audit's UEs met the same is inferred from their times.

**Cause.** The home sends K_AMF to the edge over the mesh, which drops what waits for a peer that has been out of reach for 2 s. The home sends it again for each repeat of the UE's answer.
But once the core has the session, it answers those repeats itself, under a key that the edge lacks. The attach would have begun again after eight tries, and the edge gives up sooner.

| option | verdict |
|---|---|
| The core passes an edge's repeats on to the home | Only reasoned. The home has forgotten K_AMF after 10 s or an election, and edges would need a new kind of request. |
| **An edge that cannot open its core's answer waits 700 ms for the keys, and then attaches again** | Chosen. No message changes. |

**Cost.** One more challenge, also where the keys are only over 700 ms behind the core's answer.

**Result.** One of the 240 is still refused. Its cut took 6.9 s of the 10 that an edge waits. The slowest of the others is served 4.3 s after its fault.

**Test.** `TestARegistrationEndsSoonAfterACutAtAnyOfItsSteps`, which failed for a cut at 35 ms.
