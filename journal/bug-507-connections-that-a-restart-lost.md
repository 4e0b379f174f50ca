# Bugs 507 and 540: what a restart left behind at a gNB that retains its UEs

**507.** A target edge was killed as UEs arrived. 25 of them had no service for 7 s or more, though both edges ran again after one.

The new process had no record of a connection that carried no session yet. The gNB had retained it, so the UE took itself for connected, and heard no page. The source had the target's rejection,
but ignored it once the UE had been told to go, and waited out its 10 s. The same root was in three more places: a source that restarts after its command, a service request that was half done, and any such connection when only the association ends.

Now a connection that the edge does not go on with is *released*, and not just forgotten, as soon as its gNB has set up again. A UE's record names its connection even with no tunnel.
For an arrival the source keeps the target's IDs, sends them back on the rejection, and pages there.

The better cure is for the target to restore the arrival and commit on the UE's first uplink, which would keep the call. It needs the staged phone and its epoch's secret in shared memory, and a model of a commit without Handover Notify. Not done.

**540.** Found by reading. A restored UE counted as out of its call until its next frame. If its core answered first, the edge began to remove its voice flow, with no association to say so on. Its voice then stayed on the default flow.
A UE that has a voice flow is now taken to be in its call, and no procedure starts while its gNB has no association.

`TestRestarts` has both, and fails for each without its fix.

## Calls

A test restarts either edge at 15 moments of a call's handover, with 20 ms away, and the gNB sets up again 300 ms later. A source's restart drops no call. A target's, from 16 to 52 ms after Handover Required, silenced it for 395 to 415 ms.

| option | verdict |
|---|---|
| Restore the arrival, as above | It alone covers a kill. It adds a second way to commit, with no Handover Notify, for 40 ms of each handover. Not built. |
| **A process that is told to end finishes its handovers first, and refuses new ones** | Chosen. It covers every upgrade and restart, and changes no message. |

**Cost.** An edge exits up to a second later, and carries its calls meanwhile. A gNB whose handover is refused must ask again.

**Tests.** `TestACallOutlivesARestartOfEitherEdgeInMidHandover` and `TestAnEdgeThatIsWindingDownBeginsNoHandover`. The first without the fix is `TestACallOutlivesAKillOfEitherEdgeInMidHandover`, which is what is left, and is expected to fail.
