# Bug 920: `baton pull` missed a revocation

**Found by** a model that tested the operator's tools from outside.

**How it showed.** A ground node was revoked while the first ground shard was down. A second operator pulled, and then showed that node the administrator's token.

**Cause.** Such a revocation takes no revision, and `pull` compared only revisions. So did three others:

| who | what it missed |
|---|---|
| `Client.FileInForce` | Revocations that only some of the ground nodes had |
| The refresh of a machine's directory | Those on that machine's own disks |
| `baton bundle` | All that its directory lacked. It would pack the revoked node's credentials, and a file that trusts them. |

**Fix.** Each takes the latest revision, and the union of the revocations of everything that it has read.

**What no fix can do.** A directory that has not heard of a revocation shows its token to every ground node that it asks, also during the pull that tells it.

**Cost.** `bundle` asks the ground nodes even on a machine that has disks.

**Test.** `TestARevocationWithNoRevisionReachesEveryDirectory`.
