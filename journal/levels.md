# Levels: two releases side by side

**Problem.** Every release had needed the whole federation stopped. In a trial with no gate, one new replica in each ground shard and one election stopped all three shards: the new leader wrote a format that its siblings halt at.
A 16-line prototype with a gated format went forward, back and forward with none of 7,529 frames lost, and a longest gap of 96 ms. It changed no rule, so it showed only the mechanism.

## Decisions

**The level is the stored format's number.** Entries and snapshots already began with their format, and `wire.Codec.Since` already took it. A second number would have needed a table between the two.

**A level rises by an entry's first byte, not by a command.** The leader writes an empty entry of the next format. The earlier `Upgrade` command showed that the header is what converts the state anyway.
State machines ask the log and never the file, since replicas get the file at different times.

**Every shard starts at level 3, a new one too.** Starting at the file's level looked simpler. But a replica with an empty log would then write a snapshot of format 4 while a leader with an older file could still log format 3.
The cost is one empty entry, and that conversions must suit empty state. That entry shifted the simulation's random numbers, and three scripted tests failed; two of those fail for 3% and 15% of seeds at cd0bc24 too.

**A batch of a new kind, at a leader whose file is still old:**

| option | why not, or why |
|---|---|
| Apply it at level 3 | A snapshot of format 3 would lose its effect, and replicas would differ. |
| Hold it back until the file comes | A feed, with its grants, could stall for the second that gossip takes. |
| Raise the level first | Chosen for a ground core's batch. A stolen plane could stop old replicas that way, so a plane's batch waits. |

**Below the level, a new command or message is dropped.** Raising the level for it would turn a missing gate into a silent finalise.

**Who runs what.** Finalising must know of planes whose APIs the operator cannot reach.

| option | outcome |
|---|---|
| Ask each API | Not enough alone; it is used besides. |
| A flag in the mesh's handshake | It has no room for a version, and a node shakes hands only with those it deals with. |
| A new message to the leader | An old leader would lose the rest of its envelope. |
| A gob field in the swap of files that each follower makes every second, and bytes after a gateway's `GoesBy` | Chosen: old builds pass over both, and there is no new traffic. |

A process that nobody hears blocks finalising. "Has never joined" is no excuse, since a gateway that is down looks the same to anchors that have just been restarted.

**Restarting what a supervisor runs.** Calling `systemctl` would serve one supervisor. The command instead finds the process that has the node's UDP port, checks that it is Baton, sends SIGTERM, and waits for another from the wanted file.
`/proc/PID/exe` also says exactly what is left to do, where two development builds have one version. So the command keeps no record.

## What the first runs showed

Nine nodes, two gateways, and an old and a new phone that moved every 2 s with an overlap of 1 s, on three shared processors:

| run | longest loss in a call | where |
|---|---|---|
| First | 200 ms | not traced |
| Second | 400 ms: the calls dropped | Each time that a plane's leader was stopped, the move was missed and the phone resumed after up to 800 ms: [bug 430](bug-430-stopping-leader-costs-an-election.md). |
| With that fixed, and an overlap of 2 s | 140 to 260 ms | When the gateway node that the downlink prefers was restarted |
| With the test's router mended | 20 to 300 ms in ten runs: one call dropped | A resumption took 675 ms. |
| With 3.5 s of calm before an old leader is stopped | 40 to 120 ms in four runs | Only where the test kills the ground's leader |

The third was first blamed on a gateway that draws the downlink before it can send. Keeping one away for a second showed that the loss lasted just as long: the test's own router dropped what it should have sent to the other node.

The fourth was two costs at once. For 3.1 s after a shard loses a node, its unforeseen moves may end in a resumption, which takes 10 ms. But if an old leader is stopped just then, the resumption waits for the election.
Restarts had been a second apart within a shard, and not apart at all between shards. The calm adds 3.5 s for each leader of cd0bc24, and nothing to later upgrades.

The fix of bug 430 cannot reach a leader of cd0bc24, which also refuses Raft's request to transfer from a follower. A forced campaign would work, but the old leader would go on renewing leases for a moment. So the test of the upgrade uses the default overlap of 2 s,
with the phone always in a move, and the manual states the limit. A second test holds this release's restarts to an overlap of 600 ms.
That one at first also demanded that no move end in a resumption. One run in four had two, of 9 and 15 ms and with no frame lost: for 3.1 s after it loses a node, a source's requests for grants may wait, as the protocol says. It now demands that no leader has come by an election.

## The guard

Seventy logs of cd0bc24 must replay to its snapshots byte for byte. They were picked greedily from 1,500 simulated logs and 100 random ones, to reach each of the 1,765 blocks that any of those reached. The random ones include operators' requests, which the simulation seldom makes.

That does not show a new leader writing something at level 3 that the old release reads otherwise. So the other direction was run too, with the same recorder on this release: cd0bc24 replayed 1,257 such logs to the same snapshots.
The simulation also finalises amid its faults (`TestUpgradeSeeds`); 600 seeds broke no promise.
