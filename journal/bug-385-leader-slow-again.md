# Bug 385: a leader that was slow again outlasted the lease (partly open)

**Found by** a model that tried to break [bug 371](bug-371-slow-leader-renews-no-lease.md)'s fix.

**How it showed.** A home's preferred leader had 270 ms added to its links, four times within four minutes. It gave way after 4, 10, 34 and over 66 s. The last time the lease ended, and calls were silent for 6 and 17 s, in two runs.

**Cause.** The wait doubled with each needless change of leader, and each spell makes two: away, and back to the preferred site.

**Fix.** The doubling is meant for a shard whose replicas are all far apart. There a new leader never has a quorum. So one that has had a quorum in its term waits only 2 s. A cap on the doubling was the other way. It would have such a shard change its leader every few seconds for as long as it is slow.

**What is left.** One timely answer starts the 2 s again. A leader with 80% loss on its links kept its place, and 6 of 6 moving calls dropped, in each of three runs. Letting the count fall slowly, and not to zero, should mend that. It was not tried: it would also change leaders under overload, which needs the peak's scenarios to judge.

**Cost.** A starved shard whose leaders each get a quorum and lose it for 2 s now changes them without slowing down.

**Tests.** `TestALeaderThatIsFarAgainPassesTheLeadershipOnAsSoon`, which fails without the fix. `TestALeaderThatIsFarMostOfTheTimePassesTheLeadershipOn` is expected to fail.
