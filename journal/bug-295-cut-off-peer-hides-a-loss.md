# Bug 295: a peer that was cut off did not show a shard's loss

**Found by.** The model that fixed [bug 269](bug-269-accept-loss-leaves-streams-stuck.md).

**How it showed.** A home went on from an old log. The only peer that had acted on the lost entries stayed cut off until the home had as many new ones for it. The peer
then passed over those as repeats, and nobody warned.

**Cause.** The two compared positions, and the home's had moved on.

**Fix.** Both ends of a stream keep a running CRC-32C of its entries. A batch carries the sum before its first entry, and an inbox takes nothing that follows other entries than its own.
So it stays where the histories part, and its witness, which has that sum, shows the loss before a lease is renewed. A sender ignores an acknowledgement with another sum, and so drops nothing that the peer lacks.
No shard need know that it has lost anything, so this covers old disks as well as empty ones.

An earlier release's entries add nothing to the sum, and a batch says how many of them it has. So both ends start from zero at an upgrade, wherever each has come to.

**The same mistake elsewhere.** A receiver that lost entries which it had acknowledged, and which the sender had yet to drop, showed no loss and was not sent them again until the sender's next election. It now is.

**Tried, and replaced.**

| option | verdict |
|---|---|
| After `--accept-loss`, an outbox sends nothing until its receiver has said how far it has come | It was the first fix, since it changed no byte in ordinary use, and two tests of the simulation then passed only by their seeds. It missed disks that are only old, and batches that outlive the loss. It is deleted. |
| An upgraded outbox begins its sum at its first entry, and the inbox learns that with its next batch | An inbox that has had no batch since cannot show a loss. And a loss of the converting entry could begin the sum elsewhere, which is a false alarm. |

**Cost.** Up to six bytes in a batch, five in an acknowledgement, and 16 in a request for a lease or its answer. An outbox takes no more memory. One loss in 2^32 passes unseen.

**Not covered.** A loss that no other shard had acted on leaves nothing to compare: see [bug 304](bug-304-a-loss-that-only-a-gateway-saw.md).

**Tests.** `TestALossIsFoundThoughItsOnlyWitnessIsCutOffForLong`, whose three cases of a loss on old disks fail without the sums; `TestAnInboxTakesOnlyWhatFollowsItsOwnEntries`; and spec/losses.pml.
