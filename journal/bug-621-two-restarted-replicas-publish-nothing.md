# Bug 621: two restarted replicas of three could not publish a revision

**Found by** a model that [read the changed tests](review-of-growth-and-gossip.md). At level 3 a majority of the ground nodes' APIs was enough. At level 4 the command refused.

**Cause.** The first ground shard's log gives out the revisions. After all three replicas have stopped, two commit nothing, since either disk may be old. That is when an operator needs a revision, to move the third.

| option | verdict |
|---|---|
| Let two suspects commit | It would lose confirmed entries when one disk is old. |
| Leave it to `--without-majority` | That keeps out no other operator. |
| Fall back on level 3's claims | The stalled log may hold an earlier command's file under the same revision, and commit it when the third returns. That is [bug 380](bug-380-two-files-of-one-revision-across-a-partition.md) again. |
| **Claim the revision, and publish under the next** | Chosen. Whatever the log commits is then superseded. |

The fallback needs most of the first shard's APIs, so no other operator has that log on the far side of a partition. It changes no pool or shard, which needs every shard's log anyway.

## A confirmed revision was superseded

That left a revision which was confirmed, and which no ground node that answers had taken, as when all three replicas stop just after its commit. The fallback superseded it with no word.

**Fix.** A confirmed revision is in a majority's logs, applied or not, and the fallback needs a majority. So a node refuses a claim if its log has another file of that revision. A mark in the later file, from which nodes could warn, would only have told of the loss.

**Cost.** The fallback is also refused for a file that a log has and that was never confirmed. The operator must then start the third replica, or use `--without-majority`.

**Tests.** `TestARestartedMajorityKnowsOfARevisionThatOnlyItsLeaderApplied`, `TestNoClaimSupersedesAFileThatALogHas`.

## The first fix

**Test.** `TestARevisionThatFoundNoMajorityLeavesNoSecondFile` has its first demand back: the second operator publishes through the two, and all three end with that file.
