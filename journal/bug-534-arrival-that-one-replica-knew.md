# Bug 534: an idle arrival died with the only replica that knew of it

**How it showed.** `bad-day` with standard UEs broke `revocation` for 1 UE of 5,140. [Its history](standard-storm.md#an-idle-ue-out-of-reach-in-bad-day) has an idle move that commits 5 ms before its new core's leader is killed.

**Cause.** A replica serves a phone as soon as that renounces, and logs the wake afterwards. An idle phone asks one replica. That one answered and died. The phone took itself for served, and was silent for 5 minutes.
The old core had released nothing, so the home went on sending profiles and packets there. A ticket has no such gap, since the source has logged its release and tells the home. Nor has a call, which asks every replica.

It was not a fault of edges: a phone with its own SIM that wakes a staged grant has it too. Edges only made it likely, since every one of their idle moves is a renunciation.

| option | cost | |
|---|---|---|
| Ask every replica | Two more records for each move | A proposal that an election loses is repeated only when the phone speaks again, so it mends only some cases. |
| Answer an idle phone only once the wake is logged | Data waits for a disk in each move, and for an election after a death | Not built |
| **The phone asks again until an answer comes from the log** | One more Activate and Status, a second after each renunciation | Chosen |

A replica that is ahead of its log says so with a new `Want`, which an older phone ignores. `spec/arrivals.pml` is the model.

**Test.** `TestAnIdleArrivalOutlivesTheOnlyReplicaThatKnewOfIt`, for both kinds of phone.
