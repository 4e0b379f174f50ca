# Bug 371: one slow leader stopped its whole home

**Found by** a model that tested the core.

**How it showed.** Every link of a home's leader took 250 ms longer each way. It stayed leader and renewed no lease. After 1.5 s that home's attaches and handovers were refused everywhere, and at the lease's end all its calls dropped. At a plane's leader, every call that moved in dropped.

**Cause.** Two thresholds had a gap between them. A renewal needs an answer to something sent in the last 500 ms. Raft's check needs only that answers keep coming, and the log advanced, so the leader never gave way.

**Fix.** A leader that has had no such quorum for 2 s, while enough followers answer to go on without it, passes the leadership on. At first the wait doubled with each needless change of leader: see [bug 385](bug-385-leader-slow-again.md). A far replica never counts as keeping up, so it is not given the leadership back. No message changed, and a transfer was always allowed at any moment, so there is no new model.

| try | one slow replica, 260 to 600 ms each way | all three slow |
|---|---|---|
| As before | No quorum, for good | No quorum, and forwarding goes on |
| Step down, as a stuck leader does | Mended, by an election | Forwarding lapses at 260 ms |
| **Transfer the leadership** | Mended, and the others never stop forwarding | Forwarding goes on at 260 and 300 ms, and lapses at 350 ms and more |

The leader cannot tell the two columns apart, since followers do not talk to each other. Having them report the mesh's round trips would end the lapse, and was not built.

**Cost.** That lapse, where all three replicas are 700 ms apart for over 2 s. Such a shard already took no handover and renewed no lease. And the home still refuses attaches and handovers for a second or two before the transfer.

**Tests.** `TestALeaderThatIsFarFromItsFollowersPassesTheLeadershipOn`, which failed before the fix, and `TestAShardWhoseLinksAreAllSlowGoesOnForwarding`.
