# Bugs 132 and 133: two processes were one voter

**Found by** a model testing the operator's tools.

**How it showed.** A site was cut off and repaired. It returned with its processes running, and the network parted in two. The shard split, both halves committed, 10 of 29 top-ups vanished, and two addresses were each on two phones (132).
`repair --return` took the old process back as it was, with a log from before the repair. One cut and one death later, 11 to 26 confirmed top-ups were gone (133).

**Cause.** Recovery assumed that a replica's lives never overlap, so a peer took whichever life last echoed its nonce for the newest. A repair broke that assumption, and kept the old process out only by its address. A relay with the old file,
a peer with the old file, or a return to the old address all led to it again.

**Fix.** Every move raises the node's `incarnation` in the federation file, and the shard refuses lower ones. [incarnations.md](incarnations.md) has the design. A process exits when a peer or the file names a later incarnation.

**Failed tries.** The first version was safe for the log, and the chaos test still failed within 25 seeds: the new process's `applied` told the leader that the replica had caught up, while the old one forwarded under its lease.
A replica that has ever moved now says for 3.1 s after it starts that it may have a shadow, and the leader goes by the leases that it gave. Reading that failure showed a second hole, in shards of five: a candidate that had not heard of the move could add the old process's vote to one of a peer that had.
So votes carry the incarnations, and learning one voids a campaign.

**Cost.** One more round trip and one more sync when a moved node first starts. Up to 21 s if a peer is restarting at that moment, or was paired with the old process. 7 bytes on each message of a shard that has had a move. `Settled` lags by up to 3 s after a moved node starts.
A move that changes only a NAT's outer address now restarts the node. A move by hand is covered only if `incarnation` is raised by hand.

**Test.** `TestAProcessThatAMoveLeftBehindNeverVotesAgain`, `TestAPartnerDoesNotVouchForANewIncarnation`, `TestChaosWithMoves`, `TestEveryMoveRaisesTheIncarnationForGood`, and `spec/run incarnations`.
