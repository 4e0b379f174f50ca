# Bug 974: a silent UE missed what came while its edge was cut off

**Found by** a model that tested the clients from outside.

**How it showed.** After a cut of 15 s between an edge and its core, silent UEs had not heard of a bar, a plan or new keys in 90 s. For a session's end, 2 s was enough.

**Cause.** A core repeats a profile for 10 s, and tells of an end once. A silent phone asks after 5 minutes.

**Fix.** An edge asks each replica of its core for a Welcome every 250 ms. When one has missed a beat and answers again, each phone that uses it asks for its Status. At most 1,024 probes are open, so a core that answers and cannot serve does not send a whole footprint searching.

| option | verdict |
|---|---|
| Go by the mesh's view of the core | The mesh routes round a cut, and the radio does not. |
| Have the core repeat for 5 minutes | It would do so for every phone that is switched off, and would have to keep ended sessions. |
| Ask every 30 s | 3,300 probes a second for 100,000 UEs, with no fault. |

**Failed try.** The first sweep passed over phones that had heard from the replica since. `TestUEsAreReachableAfterAnyLoss` failed in 2 seeds of 100: an answer to a packet carries no profile.

**Cost.** Four requests a second for each replica. After a missed beat, up to 4,096 probes a second, so 100,000 UEs take 25 s. A loss between two beats is [bug 1050](bug-1050-one-lost-datagram-hides-a-sessions-end.md).

**Test.** `TestAnEdgeAndItsCoreComeToAgree`.
