# Term after term

**Problem.** In a run of 300 cores, one shard went through 11 terms in 3 minutes. In the replica's own tests, a trouble that returned every 8 s cost 44 terms in 3 minutes, whether it was a stalled disk or a pause.
Half of them were the preferred replica taking its leadership back after 5 quiet seconds.

| option | verdict |
|---|---|
| Longer fixed timeouts | Every real death would pay, and the election has to fit in a 3 s forwarding lease. |
| Never leave a stalled disk | The log does go on, since the followers' two disks commit. But the leader's queue grows, and it refuses proposals at 64 MiB. |
| Each replica backs off by itself | Followers do not hear each other, so only the new leader can tell that the old one is alive. The next leader would start from nothing. |
| Count every change | Leaders that really die would slow their own replacement. |
| Count the changes whose old leader is heard again in the same life, and carry the count in the heartbeat | Chosen. The four troubles now cost 2, 3, 4 and 5 terms. |

The election timeout grows last and least. At 1.2 s, a dead leader's entries still settle in 4.3 s, inside the 5 s of a revocation. A leader that is paused for longer than that is still replaced each time.

## Guards that no test noticed

Four guards of a pair could be removed without a failing test: the partner's applied index in `Settled`, the permit assumed at a release, the synced index, and the term of the entry.
The first two matter only when the leader has given no lease for 3 s and is still leading, which chaos almost never arranges. A follower whose disk is stuck for 8 s does. Each guard now has a test that fails without it.
