# Bug 894: downlink that an edge discarded was held against the UE

**Found by** a model that tested the edges from outside.

**How it showed.** A UE released its PDU session while a host went on streaming to it. With its next session it was slowed to 256 kbit/s, and `baton status` named it as a cheat.

**Cause.** Replicas and the home compare what was sent with what a phone has counted, since a phone may lie. An edge counts nothing that it discards, or that a dead gNB has lost.

| option | verdict |
|---|---|
| A new count, of discarded bytes | A new kind in reports, readings, tabs and checkpoints. An edge that lied would inflate it, so it protects nothing more. |
| Acknowledge no discarded packet | The replica would stop sending, also an emergency centre's packets. |
| **Judge no denial where an edge counts** | Chosen. The UE has no say in that count. |

The home knows a relayed session by its secrets, and from level 5 lets it add no debt. It still sets what was sent against what was taken, or a subscriber could save up tolerance as a UE and spend it as a native phone.
A replica knows an edge's report by its source address. A phone that forges that escapes only the replica's early slowing, and not the home's. The replica also no longer takes discarded packets for an overdraft of prepaid credit.

**Cost.** A stream to a UE with no session crosses the links to its edge at the plan's rate, unbilled. An edge that under-reports no longer shows in `downlink_denied`. A UE that is slowed already stays so until it has worked that off, or is unbarred.

**Test.** `TestDownlinkThatAnEdgeDiscardsIsNotHeldAgainstItsUE`. Before, the UE got 60 packets of 2,000.
