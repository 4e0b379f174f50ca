# One renewal for each shard

**The problem.** Every replica asked every home for its lease every 300 ms, and each request kept links to all of that home's replicas probed. An idle plane shard should take at most 1 Mbit/s beside 240 ground shards.

**How it was measured.** Real processes in one network namespace, with three replicas in each shard and three planes. nftables counted IP bytes for 20 s: to and from the plane's nodes, and among them.
Each figure is one run, the mean of the three planes, on 10 processors of a busy machine.

| design | homes | other ground shards | datagrams a second | kbit/s |
|---|---|---|---|---|
| Every replica asks | 20 | 0 | 1,350 | 1,131 |
| Only the leader asks | 20 | 0 | 663 | 582 |
| And passes answers on as differences | 20 | 20 | 606 | 508 |
| The same | 40 | 0 | 1,300 | 1,098 |
| And leases keep no spare links | 18 | 0 | 401 | 383 |
| The same | 24 | 0 | 506 | 489 |
| The same | 32 | 0 | 674 | 648 |
| The same | 40 | 0 | 862 | 817 |

The last four fit 20 + 19.8 kbit/s for each home, to 2%. A ground shard that only anchors adds nothing. So 240 ground shards of which 40 are homes cost about 0.82 Mbit/s, and the limit is reached at 49 homes.
If all 240 were homes it would be 4.8 Mbit/s, against about 12 before.

**The wrong guess** was that a third of the requests would give a third of the traffic. At 40 homes it gave half. Probes of the links outnumbered the requests, and a follower that had asked once kept its links for ten minutes.
Leases now keep one link, for 3 s.

| option | why not |
|---|---|
| The replicas take turns, and share | Nothing would hang on the leader. But all nine links to each home stay probed, which by arithmetic is 1 Mbit/s at 40 homes by itself. |
| Followers poll the leader with `ShareRequest` | That adds up to 300 ms to the age of their word, of the 1.5 s that must also cover the leader's death. So the leader pushes, and a follower's request only relates the two clocks. |
| Followers ask for themselves whenever a home's word is old | A cut feeder would triple the requests. They do so only when their leader is silent. |
| Renew an empty shard's leases less often | Under load every shard has sessions of every home, so it would improve only this measurement. |

**Why only above 16 homes.** A follower with no link needs a handshake before it can relay its first attach to a home, or say in a beacon that it reaches an anchor. Up to 16 homes the old way costs under 1 Mbit/s.
With the threshold set to zero, the simulation's suite passed but for one transcript, of rule 4, at seed 0. That fails in the same way at seed 21 with every replica asking.

**Under faults.** Two scenarios with a tenth of their phones, on two processors, once each. They have few homes, so the threshold was set to zero for the second column. No run broke a promise or dropped a call.

| | every replica asks | only the leader asks |
|---|---|---|
| `single-faults`: longest silence, longest gap in a handover | 46 ms, 26 ms | 52 ms, 32 ms |
| `lost-satellite`: longest silence | 185 ms | 186 ms |

The 32 ms is one handover of 1,644, and is over that scenario's bound of 30; the 99th percentiles are 25.4 and 25.5. At this size both also miss its bound on delay, by 58 ms to 55, as the build from before these changes does.
In the second run of `lost-satellite` no bar was timed: the radios were cut 0.1 s after the bars were sent, and a bar takes 0.17 s. All 25 held. One run each cannot show a small difference.

**It is of idle shards only.** While any phone listens for beacons, each replica keeps links to every ground shard, and pings those that it has sessions of 45 times a second.

## The rest of what grows with the product of shards

| what | done |
|---|---|
| A gateway's word of its file | It goes to each ground core's first shard: 60 messages a second in place of 720, with 20 cores of 12 shards. Its links to all anchors are still probed. |
| `baton status` | It asks for exceptions only. With 300 cores of one node, 3 of them homes, the answer has 181 kB in place of 878, and the command took 0.24 to 0.47 s in five runs. With 20 homes, before leases kept no spare links, the 300 processes overran 10 processors, and it took 7 to 10 s. |
| Claims of numbers | Nothing, beyond their going to homes only. Claiming at one shard needs a directory of numbers there, filled from the present holders, and a way to take back a claim whose write never came. |
| Rounds of reckonings, and the streams that they open | Nothing. Uplink to a phone may have been taken at any core, so a round waits for all. Uplink to a gateway needs only gateways and ground shards, but a phone that remembers states one sum for both. Until then a silent plane keeps some open bytes of credit held. |

`paths/rounds-without-planes.patch` has rounds that wait for planes only for uplink to phones, with tests and no model. It was not taken. It would not lower an idle shard's traffic, which is leases: an idle federation has no rounds.
To reach 1 Mbit/s among 240 homes, one request would have to renew the leases of all the homes of a core or a site. That changes `spec/lease.pml`, and was not begun.
