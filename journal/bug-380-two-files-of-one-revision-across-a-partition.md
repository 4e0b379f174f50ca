# Bug 380: across a partition, two operators give one revision to two files

**Found by** a model that fixed bugs, trying a lead from reading the fix of [bug 157](bug-157-two-applies-one-revision.md).

**How it showed.** One machine with a copy of the operator's directory was cut off, and both operators changed the lease. Both exited 1. After the link healed the nodes kept two files of revision 1, and `status` said that all was well.

**Cause.** A claim goes to the ground nodes that answer, however few. And nodes compared only the numbers of their revisions.

**Mended in part.** A shard's leader answers with the digest of its signed file, and a node that has another of that revision warns `file_differs`. The next `apply` writes a later revision, which ends it.
A node that has adopted an edit by hand gives no digest, since `apply` would find nothing to mend.

**Still open:** both are written.

| not built | why |
|---|---|
| Claim a revision at a majority of the ground nodes | With one of two ground cores lost, or with each API on its machine's loopback, nobody reaches a majority. A revocation or a move would be refused when it is needed most. |
| Let the nodes choose one of the two | The other operator's change, which may be a revocation, would go with no word. |

**Cost.** 32 bytes in each answer.

**Test.** `TestTwoFilesOfOneRevisionRaiseAWarning`, and `TestKnownOperatorsWhoReachNoNodeInCommonWriteOneFileForARevision`, which is marked.
