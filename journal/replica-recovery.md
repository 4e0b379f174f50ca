# Recovering a replica that may have lost its disk

**Problem.** Raft assumes that a disk keeps its promises. `TestTrustedDiskLosesACommittedEntry` shows what happens when it
does not: two replicas commit while the third is away, one of them returns empty or old, the other dies, and the entry is
gone with no error. Here that is an epoch granted twice.

**Choice.** Recovery runs before Raft, and copies the most up-to-date log itself. Three things were not obvious.

*The leader's match index.* `go.etcd.io/raft` never lowers it, and its next heartbeat makes a wiped follower panic. Removing
and adding the member, or forcing an election, would each reset it, but neither was built: both disturb a healthy leader.
Since the leader answers only after it has stopped listening to the old life, the log that the suspect copies always reaches
the match index, which is then true again. With the copy skipped, `TestReplaceANodeUnderASurvivingLeader` fails.

*Which life is the later one.* A counter on the disk rolls back with the disk, and wall clocks may jump. So a life is random,
and a peer accepts a new one only when it echoes a nonce drawn after the last was accepted. With that check off, 12 of 200
simulated seeds fail.

*"A leader that a majority confirms" is not enough by itself.* With five replicas, S votes for C in term 6, and is wiped. It
recovers into term 5 from the leader and two followers, never hearing of C. C then gets a third vote, while the old leader
commits with S and one other. Both have majorities, and they share only S, which has forgotten. This was found by reasoning,
not by the simulation. Sending each voter's view of all lives with its vote would close it without clocks, but a restarted
voter has lost that view too. Instead a candidate counts votes for 4 s only, and a suspect that cannot reach everyone asks
again after 4.2 s. Three replicas never take this path. `TestLateVotesExpire` fails without the limit.

**What failed.** The first copy asked for one batch per round trip. With 200 ms round trips, 5 of 6,000 seeds were still
copying a minute after healing. It now copies eight batches per round trip. Those seeds are kept in
`TestChaosWithLongCopies`, and seeds 0 to 19,999 pass.
