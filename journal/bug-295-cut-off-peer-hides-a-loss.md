# Bug 295: a peer that is cut off does not show a shard's loss (open)

**Found by.** The model that fixed [bug 269](bug-269-accept-loss-leaves-streams-stuck.md).

**How it shows.** A home goes on from an old log. The only peer that acted on the lost entries stays cut off until the home has as many new ones for it. The peer
then passes over those as repeats, and nobody warns.

**Cause.** The two compare positions, and not contents.

**Tried or weighed, and left.** A leader could compare with where its streams ended when its term began, but a second election forgets that. A running hash of
each stream, in every batch, outbox and inbox, would close it. That changes the stored streams, which have no hash to start from after an upgrade, and was not built.

**Test.** `TestALossIsFoundThoughItsOnlyWitnessIsCutOffForLong`, marked as a known bug.
