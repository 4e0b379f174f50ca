# Bug 385: a leader that was slow again outlasted the lease

**Found by** a model that tried to break [bug 371](bug-371-slow-leader-renews-no-lease.md)'s fix.

**How it showed.** A home's preferred leader had 270 ms added to its links, four times within four minutes. It gave way after 4, 10, 34 and over 66 s. The last time the lease ended, and calls were silent for 6 and 17 s, in two runs.

**Cause.** The wait doubled with each needless change of leader, and each spell makes two: away, and back to the preferred site.

**Fix.** The doubling is meant for a shard whose replicas are all far apart. There a new leader never has a quorum. So one that has had a quorum in its term waits only 2 s. A cap on the doubling was the other way. It would have such a shard change its leader every few seconds for as long as it is slow.

**The second half.** One timely answer started the 2 s again. A leader with 80% loss on its links kept its place, and 6 of 6 moving calls dropped, in each of three runs.
Now the count of lateness falls as fast as it rises, and not to zero. That adds no new way to depose a leader.

By itself that change made a starved shard restless: each new leader had a quorum for a moment, counted as near, and so waited only 2 s. A leader is now near once it has had a quorum for a second on end.
Changes of leader in two minutes, where every answer is 600 ms late but for a part of each 2 s:

| answers are timely for | 0.2 s | 0.6 s | 1 s | 1.4 s | one far leader is replaced |
|---|---|---|---|---|---|
| Before | 0 | 0 | 0 | 0 | Never |
| A count that falls slowly | 16 | 0 | 0 | 0 | Within 10 s |
| That, and near only after a second. Chosen. | 3 | 0 | 0 | 0 | Within 10 s |

**Cost.** A starved shard that has a quorum less than half of the time changes its leader, ever more seldom. Forwarding goes on through each change.

**Tests.** `TestALeaderThatIsFarAgainPassesTheLeadershipOnAsSoon`, `TestALeaderThatIsFarMostOfTheTimePassesTheLeadershipOn` and `TestAShardWhoseAnswersAreAllLateInSpellsSeldomChangesItsLeader`. Each fails without its part.
