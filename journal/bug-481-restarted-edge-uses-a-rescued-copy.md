# Bug 481: a restarted edge answered a rescued UE from its old copy

**Found by** a model that crossed a rescue with the old edge's return. The tests of rescues had restarted that edge only with an empty memory, and no model has NAS.

**How it showed.** An edge was dead for 2 or 5 s, and its standby rescued a UE. The edge came back with its records. If the UE then spoke under it within about 8 s, the edge answered under NAS COUNTs that the UE had passed.
The UE could not open those messages, and was not served. Keystream may also have been used twice.

**Causes.**

- The copy was in use from the restart until the home refused its epoch, about 0.7 s later.
- The home refused with "the session has ended", though it had only moved. So the edge kept the copy for 8 s more, and paged the UE to deregister it.

| option | verdict |
|---|---|
| Keep the standby's name in the record, so that its word of the commit is known | Not enough. That word is repeated ever more slowly, and the copy is used until it comes. |
| Treat every restored UE like one that was sent to another edge | It would hold back pages and planned moves for 3 s after each restart. |
| **Take no first message from a copy that had a standby, until its core serves it or every other edge has denied having it** | Chosen. A UE that nobody has rescued waits for its core's answer, which it needs anyway. |
| **A cause of its own for a session that has moved on** | Chosen too. The edge drops that copy, and says nothing. |

The first of those has since gone: the fix of bug 483, below, covers it.

**Tests.** `TestAnEdgeThatRestartsUsesNoCopyOfAUEThatWasRescuedMeanwhile`, `TestAnEdgeThatLearnsFromTheHomeThatItsUEHasGoneDoesNotPageIt`.

## Bug 483: the same after a cut

An edge that is cut off keeps its copy, and its core has no reason to speak to an idle UE's phone. It lets go only at the rescuer's next word of the commit, whose pause grows to half of the time since.
After a cut of 30 s, a UE that came back within 3 s of the healing was sent a message under a used COUNT. After cuts of 2 and 5 s it had to come at once. In each case it was served within 5 s, in its own session.

| option | |
|---|---|
| Ask the standby edge at every first message | It adds a round trip between satellites to nearly every service request. |
| The rescuer repeats its word as soon as the link is back | It narrows the span to a handshake, and closes nothing. |
| An edge that has lost its standby edge for a second doubts those copies, as after a restart | A timer would decide, and a one-way cut escapes it. |
| **A rescuer gives the UE a new key** | Chosen: see [one-sealer.md](one-sealer.md). |

**Test.** `TestAnEdgeThatWasCutOffUsesNoCopyOfAUEThatWasRescuedMeanwhile`.
