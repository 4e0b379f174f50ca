# Bug 511: renewing a running edge's credentials took it out of service

**How it showed.** `baton credentials renew edge-1` exited 0. The edge ran on with its ended credentials, and no core answered it on the mesh.
`status` advised `baton up`, which failed since the process ran. Only `baton restart` cured it.

**Cause.** A renewal restarts nodes, and [refuses a gateway that runs](bug-146-renewed-gateway-loses-counts.md). An edge was in neither list.

**Fix.** An edge that its core hears is refused as a gateway is, for a renewal or a move. To restart it instead would drop its gNBs' associations unasked, and cannot be done from another machine.

An edge whose core does not answer may be running, so it is refused too, unless it has been revoked. `TestNoEdgeThatMayBeRunningIsShutOut` shows that.

**Test.** `TestAnEdgeIsAddedRestartedAndRevoked`.
