# 3062: a history listed drops that were only guessed, as an edge died

**Found by** the outside check: three of 79 drops were not heard, each as both members of an edge were killed. One was a second line for a true drop, 1.6 s after it. That record is lost, so the causes below come from the code. The first is shown in the simulation.

1. When a core missed an edge, each replica reported a drop for every session whose voice it had carried in the last 200 ms. A call that was hung up just then looks the same, since a caller who pauses sends a frame only every 160 ms.
2. After an edge's return without records, that report was dated by when the replica last heard the UE. That could be after the return, which gives a second, late line.

**The fix.** The core's report is now only the cause and the date of a drop that a gateway or a phone has witnessed. If there is none, the history has an `outage` line, which says that nobody saw what became of a call. The list of drops has that line too, with the same `kind`. The reader decides this, so it holds for stored events and for nodes of 0.8.0. A report is never dated after its edge's return.

An edge that was away for over 4 s used to leave its calls to the core's guess. It now reports those that go on, however long it was away.

**Not chosen.** A narrower window, of two frames, would miss every call that was in a pause. Deleting the report would lose the cause `edge_down` for the drops that gateways see, and hide the calls between two UEs of one dead edge.

**The cost.** A call between two UEs that both stay behind a dead edge has an `outage` line in place of a `drop`.

**Tests.** `TestACallThatEndsJustBeforeItsEdgeDiesIsNoDrop` fails without the fix. `TestAHistoryHasADropJustIfItsCallHeardOne` no longer excuses a call that was just hung up.
