# Bug 380: across a partition, two operators give one revision to two files

**Found by** a model that fixed bugs, trying a lead from reading the fix of [bug 157](bug-157-two-applies-one-revision.md).

**How it showed.** One machine with a copy of the operator's directory was cut off, and both operators changed the lease. Both exited 1. After the link healed the nodes kept two files of revision 1, and `status` said that all was well.

**Cause.** A claim goes to the ground nodes that answer, however few. And nodes compared only the numbers of their revisions.

**Mended in part.** A shard's leader answers with the digest of its signed file, and a node that has another of that revision warns `file_differs`. The next `apply` writes a later revision, which ends it.
A node that has adopted an edit by hand gives no digest, since `apply` would find nothing to mend.

| not built | why |
|---|---|
| Claim a revision at a majority of the ground nodes | With one of two ground cores lost, or with each API on its machine's loopback, nobody reaches a majority. A revocation or a move would be refused when it is needed most. |
| Let the nodes choose one of the two | The other operator's change, which may be a revocation, would go with no word. |

**Cost.** 32 bytes in each answer.

## A majority after all

The objection above was to a majority for every change. It holds only for those that are needed in an outage. So a claim now needs more than half of the ground nodes, or half and the first,
which lets a federation of two cores go on without its second. Any two such sets meet. A revocation and a repair are exempt, and `--without-majority` is the operator's word for anything else.
Nodes whose API is on another machine's loopback do not count, or such a federation could never apply anything.

**What is left, as a limit.** Exempt changes, and operators who each reach only their own machine's loopback, can still share a revision; `file_differs` then says so. Claims are in memory for 30 s,
so a command that is killed after its offer has reached one node, which then dies, also leaves that revision to the next. Only a layout in the logs closes those.

**Test.** `TestOperatorsWhoReachNoNodeInCommonWriteOneFileForARevision`, and `TestTwoFilesOfOneRevisionRaiseAWarning` for the exempt case.

## In the log

From level 4 on, the first ground shard's log [gives out the revisions](pulling-the-file.md), and holds the file itself. That needs only one ground node's API, and outlasts a command that is killed.
A revocation no longer takes a revision when it has no quorum, and a repair needs that shard like any other change. So two files can share a revision only at an operator's word, `--without-majority` or `--at-once`, and no revocation is lost even then.

**Test.** `TestARevocationWithNoQuorumOutlastsAnotherOperatorsRevision`, `TestOfTwoDirectoriesOneGetsARevision` and `TestPublishingSeeds`.

## Why the rest stays open

Those flags exist to publish when no majority can be reached. Two operators who use them on two sides of a partition cannot learn of each other, so both publish, and their files differ. All that a design can choose is what happens when the sides meet. Distinct numbers, by a random step or a writer's name, would let one file supersede the other with no word. With one number the nodes see the conflict, and warn. `TestTwoFilesOfOneRevisionRaiseAWarning` demands the warning, and is expected to fail for the two files.
