# Messages pass the packets

**Problem.** On overloaded machines a bar took up to 12 s ([89](bug-089-storm-on-one-machine.md), [792](bug-790-bars-behind-a-backlog.md)).

## Where a bar's time went

The shipped tests did not show it on four processors of this machine. The slowest bar took 0.95 s in `starved-shard.yaml`, 0.82 s in `starved-edge.yaml`, and 1.3 s in `overload-ends.yaml` with a rush of 12,000.
So the shard was given 14 busy loops for rivals, in place of 4. Each node then has a seventeenth of a processor, and carries none of its 4,600 calls. Each printed its queues once a second.

| a message waited | for |
|---|---|
| In the socket | 200 to 1,200 ms |
| For the end of the turn that read it, and its answer for the end of the next | 150 to 320 ms each. There were 5 to 9 turns a second. |
| For the control loop | 50 to 140 ms. Its thread mostly sleeps, so the kernel soon runs it. |
| For a peer that counted as lost | The home gave up a peer about twice a second, and dropped 39 messages. |

A round trip in the shard therefore passed the election timeout. It had no leader for 7 s, and 30 bars of 100 were late. The turns cost about as much as the socket, so a second socket alone would not have been enough.

## Options

| option | why, or why not |
|---|---|
| A second port | Every federation file and firewall would change. |
| A second mesh, on a loop of its own | Not built. It doubles handshakes, probes and searches. Its routes would lose the measurements that calls give, and the throttle would not know its messages. A bar would still wait for the packet loop, which applies it. |
| One mesh under a lock, on two threads | Not built. A starved packet loop would lose its processor while it held the lock. |
| Steer by the existing marks | Raft's entries are unmarked, as data is. A network that drops marks would lose the promise too. |
| A bit of its own, a second socket at the same port, and a packet loop that serves control between short parts | Chosen |

`SO_REUSEPORT` would let a second process of one node bind too, and take a share of its datagrams. So the first socket binds without it, and gets it afterwards.

The lab sets the datagrams apart at the far end of its links, and not in the kernel, since a link's cap and order need them in one stream. `TestAFullSocketNeitherDelaysNorDropsWhatHasPriority` and every test of real nodes use the kernel's.

## What went wrong on the way

| first try | what happened | now |
|---|---|---|
| Only segments and acks had priority | The shard kept its leader, and so kept taking work. Its ordinary queue grew to 7 s, where reports prove nothing, and it lost its siblings again. | Probes have priority too, and an arrival is reported after 1 s at most. |
| Nothing bounded the ordinary queue | It reached 18 s, nearly all of it phones' repeated signals, and 3,280 handovers broke their promise. A kernel would have overflowed after about a second, but the lab's links hold 256 MB. | A queue that has stood over 500 ms for 500 ms is dropped unread. It then stays under 1.5 s. |
| Acks never rode on voice | Bulk kept a longer queue on a link: 48 to 90 ms in eight deals, against 41 to 70. | They ride unless the peer is behind. |
| A bar's signal had a writer of its own, flushed last | It left after a `Surrendered` that had been made later, and the simulation failed `single_owner` in one seed of eight. | One writer, which ends a datagram when the priority changes. |
| A look at the clock every 16 datagrams | Parts still took up to 130 ms. **Guessed wrong:** with a look every 4 they did too, since that is how long the kernel leaves the thread waiting. | Every 4, and only while far behind. Messages then leave before the part, so that they are not discarded with it. That change's gain was not measured by itself. |
| A loop counted as behind from 60 ms | With 4 rivals, settled calls dropped in two runs of three, and in none of the old build's. The extra flushes are the likely cause. | From 300 ms |

## Results

Four processors of a machine whose others were full. `starved-shard.yaml` with 14 rivals, where the leader is killed at 7 s. One election is due to that.

| in turn | slowest bar | bars late, of 100 | elections | sessions lost |
|---|---|---|---|---|
| Before | 6.3, 7.3, 9.2 s | 20, 10, 30 | 2, 2, 2 | 0 |
| All but the last two rows above | 3.1, **7.0**, 3.4 s | 0, 20, 0 | 2, 3, 1 | 0 |
| Later, and not in turn: behind from 60 ms | 2.8, 2.0 s | 0, 0 | 1, 1 | 0 |
| The same, from 300 ms | 4.3 s | 0 | 1 | 0 |

Two earlier runs of the old build took 9.5 and 35 s. Two later runs of new builds broke `atomic_handover`, 34 and 4 times, and none of the old did.

At four times their calls, both builds keep their bars, leaders and sessions. The plane's leader is killed in each run, which is its one election.

| | slowest bar | settled calls dropped | calls clear |
|---|---|---|---|
| A shard with 4 rivals, before | 1.2, 1.2, 1.5 s | 0, 0, 0 of 400 | 409, 446, 447 |
| In turn with that: behind from 60 ms | 1.1, 1.0, 1.1 s | **327**, 2, 0 | 14, 47, 410 |
| Afterwards: from 300 ms | 1.0, 1.3, 1.2 s | 0, **11**, 0 | 277, 278, 456 |
| An edge with 5 rivals, before | 1.7, 1.7, 1.6 s | 99, 100, 0 of 200 | 109, 109, 202 |
| In turn with that: after | 1.6, 1.5, 1.5 s | 200, 99, 66 | 3, 111, 144 |

So calls at that load are no better, and may be somewhat worse. Three runs on this machine cannot tell. One more run of the third row shared its processors with another lab and that one's 14 rivals, by mistake, and its slowest bar took 11.5 s.

| `one-storm.yaml` with 6,000 phones, in turn | p99 of the voice gap | calls dropped | the nodes' processor time |
|---|---|---|---|
| Before | 13.8, 11.3, 9.3 ms | 0 | 15.3, 15.3, 15.9 s |
| After | 9.0, 12.3, 10.0 ms | 0 | 17.4, 15.6, 16.2 s |

### A second comparison

After the other changes of level 6, `starved-shard.yaml` ran in turn with 0.7.0, on five processors of a busy machine. Two trials then ran side by side, with no run of 0.7.0 beside them.

| | settled calls dropped, of 400 | emergency calls clear, of 10 | slowest bar, s |
|---|---|---|---|
| 0.7.0 | 0, 0, 0 | 10, 10, 10 | 1.2, 0.9, 1.0 |
| Level 6 | 172, 1, 0 | 9, 9, 10 | 1.3, 1.3, 1.1 |
| With no short parts, and no dropping of a swamped queue | 0, 0, 101, 400 | 10, 10, 10, 4 | 1.1, 1.5, 1.3, 1.2 |
| With no priority in the mesh, and no such dropping | 0, 0, 0, 14 | 10, 8, 10, 8 | 1.3, 1.4, 1.5, 1.2 |

So level 6 is probably worse at this load, and neither trial found why. The cause may lie outside this change, such as in the reports that a core now logs.
On a quiet machine, six runs of each in turn, level 6 dropped no settled call and 0.7.0 dropped 13 in one run. But one or two emergency calls lost frames in three of level 6's, and in none of 0.7.0's. Bars took up to 1.4 s, against 1.2.
`starved-edge.yaml` kept its settled calls in three runs of each build. One emergency call lost frames in two of level 6's, and 0.7.0 sent packets on an ended flow in one.

## What is left

- A shard with a seventeenth of a processor a node can still lose its leader. The control loop then stalls for up to 490 ms, and a bar waits behind up to 900 kB of log, made by phones that resume.
- Tickets and phones' signals stay with the packets, so a handover there can still take over 5 s. A shard that has no leader is excused by the checker, so keeping the leader shows more of those.
- At an edge with a fifteenth of a processor, a bar now arrives at once. But an idle UE must be paged to be told, and its answer waited up to 2.3 s behind the handovers on its gNB's association. The slowest bar took 2.7 and 6.0 s before, and 3.4 and 6.0 s after. The 6 s were not traced. The second of those runs also broke `atomic_handover` 6 times, and sent 101 packets on a flow that had ended.
- A restarted anchor replica's question for fences can now overtake a ticket that waits in its sibling's queue. That is as if the ticket had been lost on its way there.

**Cost.** One more system call in each turn, and 2 kB more for each peer's replay windows. Bulk's segments no longer share datagrams with data.

**Tests.** `TestAShardWhoseSocketsOverflowKeepsItsLeaderAndAppliesBars`, `TestAnEdgeWhoseSocketOverflowsLearnsOfABar`, and `priority_test.go` in `mesh` and `udp`.
