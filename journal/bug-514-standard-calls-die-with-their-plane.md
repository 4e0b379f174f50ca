# Bug 514: standard UEs' calls drop when their whole plane dies

**How it showed.** `lost-satellite` with 1,500 UEs and `access: nr`, in one run: no promise was broken and no session lost, but 147 of 157 calls dropped. Native phones are silent for about 180 ms there, and drop none.

**Cause.** A native phone hears the other core's beacons, and leaves by itself after 50 ms. A standard UE moves only when its gNB says so. An edge used only its own core, and a rescue by another edge starts after a second.

| option | |
|---|---|
| Hand the phone to the next edge at once, and relay N3 between the two | It needs a way back for the downlink, and splits a UE's NAS from its phone. Not built. |
| **Give the phone a second core, and let it flee as a native one does** | It reuses the beacons and all of `leave.go`. Chosen. |

The home had given an edge secrets only for its own core. That guarded nothing: an edge that holds a UE can send its packets anywhere. `spec/edges.pml` now lets a source ask for either core, and still holds, with 10.3 million states in place of 7.3.

In the lab, with 84 calls, one run each:

| step | median silence, ms | dropped |
|---|---|---|
| The phone flees | 249 | 1 |
| The edge asks the refuge for the call's voice while it waits for the secret. A flight fails a handover that is being prepared. | 192 | 0 |

Of the 192 ms, 50 are the phone's patience, 90 the trip to the home with its commit, and the rest a crosslink and back. A native phone proves its request with the grant's key, which makes the target send for its voice. An edge has no key yet, so it asks over the mesh.

**A wrong guess.** At first a phone whose handover was being prepared did not flee, since that handover would soon take it. But one end of a call on board waits for seconds for the other, and so the call dropped.

A flight and a handover in a row made one silence of 305 ms, in 1 of 30 simulated runs. So a call that has just fled is not handed over for 300 ms.

**Not built:** fetching the secret ahead. It would save the trip to the home, but a secret is given out once. Every ordinary handover would then need a spare, and so its target's log.

If the gNB dies too, the UE must first find another cell, which no core can hasten.

**Tests.** `TestAStandardCallOutlivesItsPlane`, `TestACallBetweenStandardUEsOutlivesTheirPlane`.
