# Bug 996: a UE with little credit was not rescued

**Found by** the audit, once a model had taken out an excuse ([bug 941](bug-941-audit-rules-that-could-not-fail.md)).

**How it shows.** In `edge_cores`, three UEs got 5GMM #9 three seconds after they spoke under the announced target of an edge that was cut off.

**Cause.** All three were prepaid, and had been topped up by a few kB a second before the cut. Their contexts were at the right edge. A standby edge cannot know what the old one has spent since its checkpoint, or is spending still, so it goes on only with 64 MiB in hand. The test shows it on simulated time, so busy processors are not the cause.

| option | verdict |
|---|---|
| Rescue it all the same | Both edges may spend the same credit. |
| Each edge may spend half of what an acknowledged checkpoint has left | A UE would stop at half its credit whenever its standby is away. |
| The rescuer waits for the old edge's word | A dead edge has none, and the UE moves on meanwhile. |
| **Rescue it, and have the home hold its credit until the old cores have reckoned** | Chosen. `spec/rescues.pml` was written first. |

**Fix,** from level 5.

- The home lowers the allowance before it answers the rescuer, which takes no offer under an older profile. It answers with a new kind of message, so a rescuer knows a home that has not held anything.
- The reckoning is asked for only once the new epoch is awake, since it covers only epochs that have ended. A grant that is not woken in 14 s is withdrawn, or a rescuer that died would hold the credit for good.
- A tab drops the replicas' figures at the phone's first report under a later epoch, but a rescuer's report does not cover them. So they are kept apart, and stay held for 10 minutes.
- A profile says that credit is held, and an edge then keeps the PDU session. That is the second half of bug 999: such a UE got 5GSM #26, and waited out its back-off.

The simulation no longer excuses a prepaid UE's lost session.

**Cost.** Such a UE has no data for about a second after its rescue. If its old plane is cut off, it has none but top-ups until that is back: it may be spending there, and service must stop at the balance. Every new session's hold costs one more profile.

**What the model leaves out.** A balance that is set, a second rescue, a core that has lost a replica, and uplink that a gateway reports late. Only the simulation's seeds play those. A plan that slows holds nothing, since it forgives an overdraft.

**Test.** `TestAUEWithLittleCreditIsRescued`, whose UE can send exactly its balance across both edges.
