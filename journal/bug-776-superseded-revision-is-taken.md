# Bug 776: a replica took a superseded revision, and refused the later one for ever

**Found by** [reading](review-of-rehoming-and-texts.md). Two replicas have published [past their stalled log](bug-621-two-restarted-replicas-publish-nothing.md). The third returns, and commits an earlier file that adds a partner. No file may drop one.

In 200 seeds gossip had always won that race. With gossip to the third held up for 5 s, it lost in 12 of 12.

**Fix.** A replica of the first ground shard hands its process no logged file while a majority of the shard may go by a later one. It usually knows better within a second.

**The log and the claims.** The log ignored the fallback's claims. If it resumed between one operator's claim and offer, a second operator was told that a file was written, and that file was superseded.
The node that carries a commit now takes the claim for it, so whichever operator comes second is refused. `TestTheLogAndAClaimDoNotBothGiveOutARevision` plays both orders. That leaves a commit through a node that the first operator could not reach. If it comes before the claim, a claimed node's log has it, and [refuses](bug-621-two-restarted-replicas-publish-nothing.md).

**Test.** `TestNoNodeGoesByALoggedRevisionThatHasBeenSuperseded`.

## A commit through another node

That left such a commit between a claim and its offer.

| option | verdict |
|---|---|
| The second command claims at every API that it reaches | It may reach only the node that the first did not. |
| A claimed replica takes no part in the log | A command that is killed after its claim would stop a home for 30 s. |
| Delete the fallback | It brings back bug 621. |
| **The node that carries a commit has most replicas keep its revision, over the mesh** | Chosen, from level 5 on. A claim needs most of them too, so the two meet. |

`spec/superseding.pml` came first. It shows that asking is not enough: a replica whose log lacks the file must also refuse later claims.

**Cost.** One more round trip for each revision.

**Tests.** `TestNoRevisionIsConfirmedThatMostReplicasKeepForAnother`, on real processes, passed 20 times beside other load. `TestAClaimKeepsOutACommitThroughAnotherNode` got 204 where only one replica was asked.

**What is left (open).** A claim ends after 30 s, or with its node's process. So a claimant that stalls for that long before its offer, or whose nodes restart in between, can still supersede a commit of that time: `TestAClaimOutlastsAStalledWriter`.
No node can tell that claimant from one that was killed. A claim that lasted would let a killed command stop every later revision, and one on the disks would rest on the very disks that the log does not trust.
Nor can the offer be refused for being late: the file is signed, and must spread from any one node that has taken it.

**A third way.** [A second reader](fourth-review-of-level-5.md) showed that a writer claims revision 5 and publishes 6. Another, whose commit of 5 is refused, can pull and be granted 6: `TestAClaimCoversTheRevisionThatItsWriterPublishes`, which plays only the claim. Claiming both has not been tried. Nor has granting nothing for 30 s after a start, which would cover the restart.

## The claims are deleted

Three bugs in one mechanism: it was a second, weaker consensus beside the log, in memory and with a timer. Claiming two revisions, and granting nothing for 30 s after a start, would each have closed one more way and left the stalled claimant.

So only the log gives out revisions. Gone are the claim, its route, the round trip after each commit, the look into a replica's unapplied entries, and `spec/superseding.pml`. A revision that a command confirms is now in a majority's log, and only an operator's `--without-majority` or `--at-once` goes past it.

**Cost.** [Bug 621](bug-621-two-restarted-replicas-publish-nothing.md) is back, as a refusal that names its remedy: two restarted replicas of three publish nothing until the third returns, or the operator forces it. That is [the limit of bug 380](bug-380-two-files-of-one-revision-across-a-partition.md). A federation at level 3, which has no such log, must finalise before any other change.

**Test.** `TestARevisionThatFoundNoMajorityLeavesNoSecondFile` demands the refusal, and that all three replicas end with one file. With the claims, its second `apply` went ahead.
