# Bug 89: a storm on one small machine dropped calls, and broke two promises (partly fixed)

**Found by** the lab.

**How it showed.** On 8 processors a storm of a footprint dropped up to 3,700 calls. One larger run in five broke `revocation` and `atomic_handover`.

**The dropped calls** probably had the cause of [bug 88](bug-088-peak-drops-calls.md). With its fixes, `bad-day` dropped 443 calls in one run of five, where it had dropped some in about every second.
Later it ran nine times on 8 processors, and took 274 to 365 processor-seconds in 80 s. No run broke a promise. Eight dropped no call, the last six in a row.
One dropped 27, while other programs were taking a share of those processors and the phones ran 394 ms late.

## The broken promises

`overload-ends.yaml` brought both back. It puts five times their load on 8 processors, so a plane's node gets an eighth of one, and its loop turns every 100 ms.

**How it was traced.** Each node logged its queue, its lanes' backlogs and each batch of a feed. No socket overflowed. A bar reached the plane's leader in 0.6 s, and then was not committed for over 6 s.
The leader's `Bulk` lane to each follower grew to 2.8 MB, though its window was 256 KiB and the round trip 250 ms.

**Cause.** The mesh paces messages by credit, and kept at most 2 ms of it, or 4 KiB. That suits a loop which turns every millisecond. One that turned every 100 ms threw away most of what it had earned, so the log slowed just when it had the most to save.

**Fix.** Inside a core, a lane that was waiting for credit keeps all that it earned, if the loop comes back over 15 ms later. The window still bounds the burst. Other links keep the small burst, since they may be thin and carry voice.

| `overload-ends.yaml`, one run each | bars late, of the 80 in the overload | slowest bar | handovers that broke their promise | calls let in |
|---|---|---|---|---|
| Before, three runs | 65, 61, 65 | 16 to 18 s | 0, 0, 227 | 8,800 to 11,400 |
| Tried: capacity may be taken as low as 2,000 packets a second, and not 40,000 | 48 | 16 s | 0 | 11,700 |
| The fix | 25 | 12 s | 0 | 14,400 |
| The fix again, later, when the machine may have been faster | 0 | Not kept | 0 | Not kept |
| One more pair, in turn: before, and with the fix | 31, 26 | 13 s, 15 s | 0, 0 | 18,900, 18,600 |
| Half the rush, before and after | 0, 0 | 0.5 s, 1.0 s | 0, 0 | 10,800 |

The machine's speed varied much between runs, and the last pair differs little. So the fix is shown by its test and by the lane's backlog, which stayed under 400 kB until the elections began. It does not keep the promises at this load.

**Guessed wrong:** that the nodes shed too little. With the lower floor they shed nearly every call, and signals, probes and relaying still filled their share of a processor.

**Still open.** In the one run that was traced after the fix, round trips inside a shard reached 500 to 790 ms. That passes the election timeout, so some shards elected again and again, and their bars were late.
Only more processor time, or signals that pass the queue of packets, would shorten them. The second would let a ticket overtake its old epoch's data: see [overload-by-count.md](overload-by-count.md).

In every one of these runs the federation was whole 10 s after the rush had left: nobody was stranded, 800 phones attached, and none of their calls dropped.

**Cost.** After a stall, a node may send a sibling up to one window at once. With half the rush, three pairs of runs dropped 6,344, 0 and 168 calls before the fix, and 8,367, 212 and 0 after. The first pair shared the machine's caches with much other work.

## A slow log took every repeat

**How it was traced.** Each leader counted its log's bytes by command, on 4 processors with a rush of 16,000 calls. A plane's log took up to 1.3 MB a second of readings, and commits took up to 5 s. With all calls shed and next to no queue at the socket, its backlog to a follower still grew to 2 MB.

**Cause.** A replica repeats its batch of readings every 600 ms until it sees it applied, and phones repeat records and requests. The leader logged each repeat. So once a commit took over 600 ms the log grew with its own delay, and so did the streams to the home. A bar waited behind the copies.

**Fix.** A leader drops a repeat of what it has added and not yet applied (`shard/repeats.go`). Nothing is lost by that: what it has added is applied, or its term ends and the next leader takes the repeat.

| 4 processors, 24 nodes, a rush of 12,000, in turn | the planes' logs | slowest bar | bars late, of 80 | handovers that broke their promise |
|---|---|---|---|---|
| Before | 39, 28, 29 MB | 8.4, 9.0, 16.6 s | 10, 2, 15 | 0, 0, 0 |
| With the fix | 23, 25, 16 MB | 1.9, 3.1, 14.1 s | 0, 0, 21 | 0, 0, 22 |

That is six times what the processors carry, and compilers and tests shared them.

**What is left is processor time.** In the worst seconds a plane's node gets 3 to 5% of a processor, and needs 10% when its calls are few. Its socket is then 1 to 3 s behind, and its shard cannot elect.
These were tried with a rush of 16,000, where the fix alone gave 3.0 s and left sockets over 500 ms behind for 74 node-seconds. One run each, and runs vary as much as the rows do:

| tried | slowest bar | node-seconds over 500 ms behind | handovers that broke their promise |
|---|---|---|---|
| Shed every call for 2 s once all packets have been late for 300 ms | 3.3 s | 63 | 325 |
| And drop late voice at relays, and send messages in mid-turn | 14.2 s | 65 | 0 |
| And take capacity as low as 5,000 packets a second | 4.9 s | 38 | 0 |
| Drop phones' signals and relayed datagrams that have waited 200 ms | 4.5 s | 46 | 16 |
| That, and shed every call | 2.5 s | 13 | 4 |

None is in the code. Shedding every call kept 124 calls of a sudden overload in `triage_test.go`, where 1,000 are demanded. Dropping signals drops the tickets too.

**Cost of the fix.** A map entry for each request on its way into the log.

## Messages shared a mailbox with the phones' signals

**Found by** reading the code for the root of [bug 392](bug-392-signalling-shares-the-voices-loss.md). A heartbeat, a lease or a bar waited behind every signal that had come before it, and was shed when signals had filled the control loop's mailbox.

**Fix.** Each has a mailbox of its own. A turn takes all the messages, and then 1,024 signals (`TestAMessageNeitherWaitsForThePhonesSignalsNorIsShedForThem`).

**It does not end this bug.** `overload-ends.yaml` on 9 processors of a busy machine, one run each:

| build | bars late, of 160 | slowest bar |
|---|---|---|
| The last release | 10 | 12.3 s |
| With the mesh's throttle | 0 | 1.7 s |
| And two mailboxes | 11 | 11.8 s |

Earlier runs of one build differed as much, so no gain or loss can be read from these. The queue that matters is still the socket's.

**Not tried:** a second socket on the same port, to which a filter steers the datagrams that are marked as signalling. Reports would first have to stop counting a datagram that is overtaken as lost.

With [admission](admission.md), one run on 10 processors broke no promise, but its slowest bar took 4.4 s and it stranded 29 phones. The phones' own processes ran up to 5.3 s late, and 17,546 of 24,907 moves were resumptions.
Admission rations neither those nor attaches, so the bug stays open.

## A sibling that was behind counted as down

**Found by** the simulation of [four times a shard's calls](bug-095-overload.md#four-times-the-calls), in which the leader dies. The two that were left had no leader for 3 s, or elected again and again, with queues of only 60 to 140 ms. A bar took over 5 s.

**Cause.** A route's round trip leaves out the time that a datagram waited for the peer's loop. So once a peer fell behind at a stroke and was given up, each later probe was overdue before its answer came. The route came back only when probes had slowed to less than one in that wait: after 840 ms, for a queue of 60.
No message goes to a peer that is down. With three replicas, a detour through the third hides this.

**Fix.** For a sibling, the wait that its report names is allowed for. A sibling that falls 120 ms behind now counts as down for 90 ms, and not 200 (`TestASiblingThatFallsBehindAtOnceIsSoonUsableAgain`).

**Tried:** the same for every peer. Calls then went back too soon to an anchor replica that kept stalling, and `TestCallsOutliveAHostThatKeepsStallingBesideABusyOne` failed 2 seeds of 10.

**Test.** `TestASlowLogTakesNoRepeatOfWhatIsOnItsWay`. `TestReplicasThatAreShortOfProcessorTimeStillPassTheirLog` passes 1.87 MB/s, and 0.07 without the fix. `TestKnownAStarvedFederationBreaksNoPromise` is expected to fail, now and then.

## Bars pass the log

A replica now [fetches its profiles](bug-192-pledge-holds-the-third-out.md#the-bar-no-longer-waits) when its log is a second behind. `starved-shard.yaml` with 14 rivals, six runs of each build, in turn on 32 processors that played six labs at once:

| | slowest bar, s | bars late, of 100 | runs that broke `atomic_handover` |
|---|---|---|---|
| 0.7.0 | 8.2 to 19.0 | 40 to 100 | 0 |
| With the priority queue and that | 1.6 to 2.0 | 0 | 3, by 2, 3 and 202 handovers |

Those handovers waited for over 5 s, and lost nothing. 0.7.0's waited longer, and stranded twice as many phones, but the checker excuses a shard that has no leader.
**Not built:** priority for a ticket that has gone unanswered. Thousands of phones would all have it, and votes would wait behind them again.

## With the edges' short turns

Fourteen rivals, on four processors of a busy machine:

| | slowest bar, s | handovers that broke `atomic_handover` |
|---|---|---|
| `starved-shard.yaml` | 1.4, 1.6 | 0, 1 |
| `starved-edge.yaml` | 1.6, 2.3, 2.3, 1.8, 1.5 | 0, 352, 48, 73, 0 |

Two of the edge's first three runs also left downlink unbilled, for 13 and 8 UEs. The last two had the fix of 2650, and left none. Nothing was changed for the handovers: over 2,800 of 4,000 were stranded in each run of the edge.
