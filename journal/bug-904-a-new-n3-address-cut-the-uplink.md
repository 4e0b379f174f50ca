# Bug 904: a new N3 address left connected UEs without uplink

**Found by** a model that tested the edges from outside.

**How it showed.** After a change of `n3` and a restart, none of 200 packets arrived.

**Cause.** The edge went on with connections whose gNBs still sent to the old address.

**Fix.** The [roster](bug-897-an-edge-vouched-for-lost-connections.md) has the address. If that differs, the edge releases every connection. A Modify Request for each would keep them, but not every gNB knows that procedure.

**Cost.** Those UEs connect again, with their sessions. The last process must have kept a roster, so do not change `n3` in the restart that leaves 0.6.0.

**Test.** `TestAnEdgeAndItsUEsComeToAgree`.
