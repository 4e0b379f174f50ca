# Bug 776: a replica took a superseded revision, and refused the later one for ever

**Found by** [reading](review-of-rehoming-and-texts.md). Two replicas have published [past their stalled log](bug-621-two-restarted-replicas-publish-nothing.md). The third returns, and commits an earlier file that adds a partner. No file may drop one.

In 200 seeds gossip had always won that race. With gossip to the third held up for 5 s, it lost in 12 of 12.

**Fix.** A replica of the first ground shard hands its process no logged file while a majority of the shard may go by a later one. It usually knows better within a second.

**The log and the claims.** The log ignored the fallback's claims. If it resumed between one operator's claim and offer, a second operator was told that a file was written, and that file was superseded.
The node that carries a commit now takes the claim for it, so whichever operator comes second is refused. `TestTheLogAndAClaimDoNotBothGiveOutARevision` plays both orders. That leaves a commit through a node that the first operator could not reach. If it comes before the claim, a claimed node's log has it, and [refuses](bug-621-two-restarted-replicas-publish-nothing.md).

**What is left (open).** Such a commit between the claim and its offer, which follow each other at once: `TestAClaimKeepsOutACommitThroughAnotherNode`. The log's leader would have to ask a majority of its shard for their claims before it confirms. That is a new message, and has not been tried.

**Test.** `TestNoNodeGoesByALoggedRevisionThatHasBeenSuperseded`.
