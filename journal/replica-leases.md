# Forwarding leases, and what a slow disk may hold up

**Problem.** A call survives 300 ms of silence. An election takes 605 ms in simulation, and 1.3 s with 200 ms round trips.
So followers must forward through one, and the leader must still know when no replica can act on older state.

**Choice.** The lease protocol rides on Raft's messages, so an idle shard of three sends 40 messages a second in all.

A deposed leader can still grant for 500 ms after its last quorum. A new leader could wait 3.6 s to cover that. Instead each
grant is shortened by the age of the quorum behind it, and the wait is 3.1 s. With a 0.6 s election, that settles an entry
3.7 s after a leader's death, against the 5 s of a revocation.

The leader keeps, for each follower, the commit index and end of its unexpired grants. One deadline per follower would be
simpler, but a follower that hears heartbeats and no entries would renew it for ever (`TestLaggardLosesItsLease`).

Each rule was removed in turn, and 200 simulated seeds were run:

| rule removed | seeds that fail |
|---|---|
| A new leader assumes that every lease was just renewed | 111 |
| A lease starts only once its commit index is applied | 85 |
| Votes and acknowledgements wait for the disk | 19 |
| The 100 ms margin for clock drift | 6 |
| A grant is shortened by the quorum's age | 1 |

**Slow disks.** With `AsyncStorageWrites`, Raft applies only entries that the local disk holds, so a replica with a stuck disk
would lose its lease although a majority commits. Baton tells Raft at once that entries are stored, and holds back only votes
and acknowledgements. In `TestStalledDiskGivesUpLeadership` the stuck replica goes on forwarding.
It does so until the leader has sent it as much as may be unacknowledged; then it falls behind and its lease ends.

**Elections.** Raft draws its timeout from `crypto/rand`, which a seed cannot replay, so followers are never ticked. They
campaign in a fixed order, 250 ms apart, which leaves room for a 200 ms round trip before the next one starts.

**A queue ended every lease.** A leader first granted only while its quorum was under 500 ms old. With 250 ms of delay each way, the answers all came, but never in time, and
every follower stopped forwarding. The limit bought nothing, since a grant is shortened by the quorum's age anyway. Without it `forwarding.pml` still holds (1,280,840 states), and still breaks without
`QUORUM_AGE`. Widening `QuorumWindow` would also have cured it, but a home's renewals rest on that figure.
