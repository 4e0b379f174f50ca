# Bug 295: a peer that was cut off did not show a shard's loss

**Found by.** The model that fixed [bug 269](bug-269-accept-loss-leaves-streams-stuck.md).

**How it showed.** A home went on from an old log. The only peer that had acted on the lost entries stayed cut off until the home had as many new ones for it. The peer
then passed over those as repeats, and nobody warned.

**Cause.** The two compared positions, and the home's had moved on.

**Fix.** Since [bug 304](bug-304-a-loss-that-only-a-gateway-saw.md) a leader knows from its term that its shard has accepted a loss. It logs where each outbox then ends. An outbox sends nothing until its receiver has
said that it has taken no more than that, and a request for a lease is compared with the same end. All of it is in the log, so no election forgets it. Planes do the same.

**The same mistake elsewhere.** A receiver that lost entries which it had acknowledged, and which the sender had yet to drop, showed no loss and was not sent them again until the sender's next election. It now is.

**Built, and left out.** A running CRC-32C of each stream, in every batch and witness, with an inbox that takes nothing after other entries than its own. Streams of an earlier release began their sums at the
converting entry. It passed its tests and its model, and it also finds the loss of a shard whose disks are only old, which nothing in that shard can know of. It costs five bytes in every batch and up to 16 in every lease message.
Those bytes change the simulation's timing, and seed 0 of `TestTroubleMakesNoWork` then made 1.14 times the datagrams, where 1.1 is allowed. That is not the sums' doing: over 12 seeds, two of its cases exceeded the bound 4 times in 24
with them and 3 times without. But the test could not be changed, nor its cause mended in time. The fix that was kept sends the same bytes until there is a loss.

**Cost.** After an accepted loss, each stream waits once for a round trip and a log write.

**Not covered.** A majority of disks that are old, and not empty, which lies beyond the assumption on disks. There a peer that is cut off for long still hides the loss.

**Tests.** `TestALossIsFoundThoughItsOnlyWitnessIsCutOffForLong`, two in internal/protocol/stream, and spec/losses.pml. The first was the marked test. It had put an old state into one replica, and made the
lost entry again byte for byte. It now empties two disks of three and accepts that, with other entries afterwards, an election, and cases in which nothing is lost.
