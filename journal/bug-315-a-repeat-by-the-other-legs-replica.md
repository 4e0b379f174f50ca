# Bug 315: a gateway repeated voice by the replica that had its other leg

**Found by** a model that read the fix of [221](bug-221-calls-on-detours-and-thin-links.md).

**How it showed.** One anchor replica dies as another loses its links. Half the calls lost the frames that had gone to the dead one, though the third was sound.

**Cause.** For half the addresses the legs change places when leg 0's replica fails. The repeat of leg 0 then went where the frame's leg 1 had already gone.

**Fix.** In that case it goes to the replica that the other leg has now.

**Cost.** None.

**Test.** `TestVoiceThatWentToADeadAnchorReplicaGoesAgainApartFromItsOtherLeg`. The repeat had no test of its own before.
