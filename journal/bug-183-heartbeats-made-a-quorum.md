# Bugs 183 and 184: a shard that saved nothing passed for healthy

**Found by** models testing replicas and disks, and the operator's tools.

**How it showed.** A leader lost its datagrams of over 1,400 bytes. Its shard hung for good, all was well, a barred call ran for 60 s, and a phone was locked out of healthy planes (183).
A disk hung. In a pair, a barred call ran for 60 s. Otherwise all was well, and `apply` or `replace` stopped the shard (184).

**Cause.** Every test of health was a test of small messages that need no disk. Heartbeats made a quorum, pledges kept a pair forwarding, requests got a home's lease renewed, and the mesh said which replicas were up.

**Fix.**
- A leader watches how much a quorum has stored. After 3 s of no change, plus the waiting bytes' time at 1 Mbit/s, it counts no quorum, and steps down if the others could go on without it.
- A pledge is shorter by the time for which its giver has been stuck, and a replica's own lease ends 20 s after it stuck.
- A home does not renew a holder that has taken none of a waiting feed for a whole lease.
- `NodeStatus.Unsound` is the one notion of a sound replica, for `/readyz`, `status` and the commands' guards.

**Other ways.** Raft's transfer cannot help, since it waits for the follower to have every entry. A fixed patience would depose every leader of a thin link before a long entry had crossed, so the allowance for bytes doubles with each needless change.
To stop pledges once a disk has been stuck for 3 s would have let a pair forward for 26 s, where 23 are promised. Smaller datagrams would cure this one network, and no other cause.

**Cost.** The log stands still for about 4 s before the new leader has it. A shard whose leader cannot be replaced stops forwarding after 6 s, where it went on. A node with such a network that is its core's preferred leader is given the leadership back, after 10 s and then ever later.

**Test.** `TestALeaderWhoseEntriesAreLostGivesWay`, `TestAPairThatSavesNothingStopsForwarding`, `TestLongEntriesCrossThinLinks`, `TestAHolderThatTakesNoneOfItsFeedLosesItsLease`, `TestLeaderKnowsWhichFollowersAil`, `TestUnsoundNamesTheCause`.
