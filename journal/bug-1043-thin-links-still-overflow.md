# Bug 1043: a thin link still overflows before it is measured (open)

**Found by** a model that traced tests which passed by luck. This is what bugs [1041](bug-1041-second-legs-overfill-thin-links.md) and [1042](bug-1042-second-legs-come-back-late.md) left.

**Cause.** A sender learns of a queue a round trip after it began, and admission acts a round trip after that. Load that rises faster overflows the link first. Calls are periodic, so the same few lose every frame meanwhile.

| test | failed before | fails now | what the failures show |
|---|---|---|---|
| `TestAStormOntoThinLinksHurtsNoSettledCall` | 1 seed of 8 | 1 of 44, over [the last three builds](thinning-as-a-trial.md) | That one was not traced. |
| `TestTheSecondLegCausesNoOverload`, with queues of 10 ms | 6 deals of 16 | 6 of 16 | All calls begin in one instant, with both legs. In the four that were traced, one to four calls lose 120 or 140 ms before the gates shut, where 100 is allowed. |
| The same, where one leg does not fit | 3 of 16 | 2 of 16 | Not traced |
| `TestLegOneIsWholeASecondAfterTheFeedersHaveRoom` | 8 of 16 | 4 of 16 | 1 to 7 second copies are shed late. |
| `TestALinkThatIsTooThinForItsCallsKeepsRoomForMessages` | 2 of 16 | 1 of 16 | A message waited 2,508 ms, where 2,500 is allowed. Not traced. |

The mesh's tests are dealt anew only by a change to the mesh.

**Not tried.** A gate that begins by opening would spare the first frames, but leave every new peer's calls on one leg for 750 ms. A relay could refuse second legs on a link with a queue, but cannot tell them from first legs that have no other way.

**Test.** `TestASuddenStormOntoThinLinksHurtsNoSettledCall` is expected to fail.
