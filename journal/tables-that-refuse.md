# A full table refuses, and forgets nothing

**Problem.** A home bills a count by how far it exceeds the greatest reading so far. That lets a count come late, twice and by any road, but only while the reading is kept.
Every table of readings had a size, and dropped its stalest row when it was full. Each of those was a wrong bill waiting for enough events:

| table | what filled it | result at 26866c5 |
|---|---|---|
| 8 gateway lives a session, and marks for 8 more | Restarts of a gateway node beside a cut-off plane | 1.8 MB of 5.6 billed twice; or a live node's uplink never billed |
| 64 balances a session | Setting the balance often | Billed twice with no fault. Beside a cut-off plane, 150 kB of saved counts lost each way. |
| 1,024 receipts | Sending to 1,100 phones | 900 bytes billed that never arrived |
| 4 GiB from a former owner | Two phones on board a cut-off plane | 1.2 GB of saved usage lost |

| option | verdict |
|---|---|
| Larger tables | The same faults, later. |
| Numbered deltas in place of running counts, which need no rows | Built as a trial. A gateway's death during an election lost 240 to 380 ms, against a promise of 100. |
| A suspense account for counts whose row has gone | It counted bytes twice. |
| Drop a row only when its count is refused for good; when full, refuse the new work | Chosen. |

## What closes each row

**A gateway's life** is now its process; it had begun a new one every hour. The home remembers every life, and closes one after 256 later ones of that node.
The plan said 64, but a crash loop gets there in a minute, and 140 restarts beside a cut-off plane are a test. Lives are drawn at random, so a new process can draw a closed one; its batch numbers give it away, and the life opens again.

**An account** closes a week after its balance was replaced. The plan was to close the oldest of 1,024. A reading on paper showed that this loses a count that a cut-off plane has saved, after 13 s of setting
the balance 80 times a second. Now the 65,537th balance of a session in a week is refused.

**Receipts** that do not fit are refused. The sender adds up the receipts that it has been shown, and the greater of the two sums is billed. Both are lower bounds. The sender must then never drop a flow's books,
or its sum would count that flow again, so it shelves them: a few words for each phone that it has sent to in the session.

**A former owner** is believed. The cap had protected nothing, since the same core could forge any amount while it was the owner. A warning names it instead.

**An ended session** was forgotten early when there were too many, so a few phones in an attach loop could evict everybody else's within a minute. Each is now kept for at least a day, and the subscriber
with 1,024 of them is the one that waits.

**Gaps in a phone's record numbers** are still joined when there are too many, at 16,384 in place of 256. Refusing the record would block a whole outbox behind one lying phone.

## Found on the way

- A subscriber that moved to another home sent its unacknowledged records there too, and both homes billed them. Its last counts went to a home that knew nothing of them. Records that were sent are now dropped, and counts go to the old home in a late report.
- A callee that had detached answered no CLOSE, so its caller was out of credit for 10 minutes with 113 kB of 150 left. The anchor now says that the address has no session. That only makes the phone ask its home,
  since an anchor replica may lag. A callee that is parked still takes the 10 minutes.
- 20 of 360 prepaid calls dropped as they moved. The credit had really run out, but the phone told its user only once it had arrived, so the call was silent for no stated reason. It now says so at once.

`spec/counts.pml` and `spec/receipts.pml` have these rules with tables of one or two rows.

## The bounds at level 6

### Between cores

| limit | when it is reached |
|---|---|
| A phone's unsaved records: 256 | It takes no more. |
| A phone's signals, records included and echoes of a profile not: 20 a second to one replica, after a burst of 100 | They are dropped, and the phone repeats them. |
| SUCIs waiting at one node: 65,536, and 16,384 of one sender. It reveals 8,000 a second. Challenges in 10 s at one shard: 1,048,576. | The attach is refused as busy, and the phone tries again. |
| A feed's backlog: 16,384 entries | Staging for that target waits. A phone that is already asking does not. |
| A feed's backlog: 4,194,304 entries | Grants to that core wait, and changes to its subscribers are refused, except bars and deletions. |
| Gateway incarnations in one account that only the sender's core has told of: 64 | A further one is refused, until the home hears from that gateway itself. |
| Balances of one session within a week: 65,536 | Setting another is refused. |
| Ended sessions at a home shard: 262,144, and four for each subscriber | All are still kept. A subscriber with 8,192 of them is refused an attach as busy. So is one with as many, on any shard, whose record numbers have 8,192 gaps. |
| Open bytes on a flow whose receiver has not answered three CLOSEs: 64 kB | The phone sends no more data on it. Voice goes on, unless it ties up prepaid credit. |
| The phones whose receipts an account tells apart: 32, and one more for each 20 bytes that its session has sent to phones, up to 1,024 | Further receipts are refused, and billed through the sender's sum. |
| Waiting for a shard's log: 16 MiB. For a node's control loop: 131,072 messages, and behind them as many of the phones' signals. | More are shed, and their senders repeat them (`messages_shed`, `tasks_shed`). |
| Large changes that wait at a leader: 64 MiB | More are shed, and their nodes repeat them. |
| Plans: 4,096 | A new one is refused. |
| A coverage plan: 1,048,576 cell moves | The announcement is refused. One of over 16,384 is added in parts of that size, and those that fitted stay. |
| Cores: 9,999 | The federation file is refused. |

### On the packet path

| limit | when it is reached |
|---|---|
| A packet: 1,300 bytes, IPv4 | A longer one is fragmented where it comes in, or its sender is told. |
| Packets kept for a phone that is between cores: 896, for 400 ms. By the phone, to send again: 64. | The oldest are lost. |
| Packets held until their receiver is known: 256 for each, for 1 s. At a gateway, 32 MB a second in all, in which a new address counts as 600 bytes. | More are dropped. |
| Receivers that a phone remembers: 64. Asks for phones that nobody answers: 10 a second. | It forgets the idlest phone, and never its gateways. The packets wait unasked. |
| What a phone takes from all others that it has not answered: 1 MB, unless its plan allows more, and then 4 kB from each session | It refuses the rest, and has its replicas drop it until it answers. |
| Flows that a phone remembers: all of its present epoch, at about 400 bytes each | It refuses none. Past 64 from gateways or from phones, a new one displaces one of an earlier epoch that has been quiet for 10 s. It forgets an address's earlier sessions as a gateway does. |
| Downlink that a phone has not acknowledged: 256 kB for each replica, plus a sixteenth of what it has received in its session, up to 8 MiB; or 950 ms of it | More is dropped (`dropped_unacknowledged`). |
| A gateway keeps the flow of each address's latest session, and an earlier one's until that has sent a packet an hour later | It refuses the earlier session from then on. |
| A gateway counts a flow under its first balance and its latest 64 | It drops a packet that was paid from one in between. |

### In a replica

| limit | when it is reached | counter |
|---|---|---|
| An entry: 2 MiB | The proposal is refused. | `replica_proposals_refused` |
| Proposed and not applied: 32 MiB. Queued for the leader's disk: 64 MiB | The proposal is refused. | `replica_proposals_refused` |
| In flight to one follower: 16 MiB or 4,096 messages | The leader waits for that follower. | |
| Replies that wait for one disk write: 1,024 | The reply is dropped, and the peer asks again. | `replica_replies_dropped` |

### In the mesh

| | frames | messages |
|---|---|---|
| used for | users' packets, each on leg 0 or leg 1 | Raft, signalling, feeds, usage |
| largest | 1,373 bytes | 4 MiB |
| delivery | at most once, in any order | at most once, in order for each peer and lane; lost segments are sent again |
| sent | at the end of the loop's turn, bundled per peer | paced; `Urgent` never waits behind `Bulk` |
| queue | 32 datagrams for 400 ms, only during a handshake | 32 MiB or 65,536 messages per peer and lane; 256 MiB per node, 320 for `Urgent` |
| when full | the oldest are dropped | the new one is refused |

Messages are best effort, so callers retry. A peer's queue is dropped when it restarts, or has been unreachable for 2 s. Their pace follows delay rather than loss, so that they build no queue in front of the calls. Inside a core, a wait for a packet loop does not slow them, since the log goes that way.

No datagram is longer than 1,422 bytes, so a path with an MTU of 1,450 needs no ICMP. On a narrower path they are fragmented.
