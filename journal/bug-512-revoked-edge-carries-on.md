# Bug 512: a revoked edge went on carrying its UEs

**Found by** a model that revoked an edge on a machine of its own, and let it run. It carried and billed its UEs for five leases, and they could not be handed to another edge.

**Cause.** Revoking shuts a node out of the mesh. An edge's packets go by the radio, under epochs' keys, and no epoch ends by itself.

| option | verdict |
|---|---|
| The edge stops when it has lost the mesh | A thief would not. |
| Its core drops what comes from its address | A thief would take another. |
| The home parks those sessions, so that a standby edge can rescue them | The thief has their NAS keys, and may have sent the standby anything. |
| **The home ends them** | Chosen. It now notes which edge has each open epoch's secret. |

The leader goes round 1,024 subscribers in each tick, so the time grows with the shard. A renewal once cut that round short, which was [bug 620](bug-620-renewal-undoes-a-revocation.md).

**Test.** `TestARevokedEdgeCarriesNothingMoreAndItsUEsAreServedElsewhere`.
