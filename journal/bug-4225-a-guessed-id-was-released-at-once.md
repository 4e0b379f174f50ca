# A UE that came in its edge's first moment was released at once (4225)

**Found by** the simulation, when another change moved its timing: a UE registered in the edge's first second, and was released 25 ms later. It may be 3301 too, which was not replayed.

**Cause.** An edge that has no serial yet guesses one. Half of those IDs count as old as soon as the core has answered, and old connections are released. The fix of 2980 spared a UE that was in a procedure, but not one between two, or one that had just got its session.

**Fix.** An edge that has guessed releases no old connection for a minute.

**Cost.** If that edge loses its memory again within the minute, its next process may give out one of those IDs while a gNB still has it. That is as likely as a guess's hitting an earlier ID, which the limits already state.

**Test.** `TestAUEThatComesBeforeItsEdgeHasASerialKeepsItsConnectionForAWhile`.
