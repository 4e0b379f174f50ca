# Bug 311: a phone's drafts rested on one replica

**Found by** the simulation, on loaded seed 5610, and traced by a model that mended bills.

**How it showed.** A phone and its whole shard died, and 2.16 s of its downlink went unbilled where 2 s are allowed. A script loses 3.3 s.

**Cause.** Only the phone's first replica made drafts. Its control loop had stalled, and its packet loop went on forwarding under its lease. The shard kept its quorum, so nothing else noticed.

| option | verdict |
|---|---|
| Both replicas draft | Doubles the log's largest steady load. |
| They take turns | With one stalled, the gap is 2.4 s. |
| The first sends its drafts through a sibling when its lease is stale | Misses a draft that is lost on its way to the leader. |
| The second drafts what the log has not had | Chosen. It covers any cause. |

**Fix.** The second replica hands each report to its own control loop, which keeps the latest. A draft or reading of that epoch in the log drops it (but see [bug 360](bug-360-an-older-count-ends-a-standby.md)). After 1.1 s it is logged (`shard/standby.go`).

**Cost.** Two map operations a second for each busy phone at its second replica. The last report of a burst, which the first replica saves 2 s later, now gets a draft too.

**Test.** `TestAPhoneThatDiesWithItsShardIsBilledThoughItsFirstReplicaLogsNothing`.

**A lead that was no bug.** The second replica may keep a count for 60 s, where `spec/reckonings.pml` assumes 12. It waits 60 s only while the phone has reported in the last 1.5 s. The 12 s are for a phone that has gone: 10 s apply then.
