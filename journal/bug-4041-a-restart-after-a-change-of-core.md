# Bug 4041: a restart just after a change of core left a pair dark

**Found by** a model tester of operations, in three runs of five.

**A wrong guess.** `baton restart` chose its order from the members' roles, which change only a moment after the file, so it took the mirror first and waited for it. That was so. It now asks each member for its core, at `/core`, and does not wait for a mirror that only its partner's restart can make ready. But the new test of that failed: the mirror was never sent a copy.

**Cause.** A mirror that is told to stop releases its pairing. The active member made a new one at once, in the moment before the mirror exited, with witnesses that had gone with the old core. Nothing could end that pairing, so the gate stayed shut.

**Fix.** A member that is leaving says that it hears no witness, so no release pairs with it. It costs nothing.

**Tests.** `TestAMirrorThatIsStoppedJustAfterItsWitnessesHaveGoneStopsNoEdge` and `TestAPairsMirrorMayBeRestartedFirstInFrontOfAnotherCore`.

**Runs.** Its outside case was right in all four runs.
