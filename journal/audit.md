# A second checker

## The problem

The lab's checker grew up with the code, and judges only what its own crowd records. Both could miss the same things.

## Options

| option | verdict |
|---|---|
| A new checker for the lab's history | Rejected. It would inherit the crowd's workload and the lab's faults, which are rules for whole cores and whole nodes. |
| A new phone as well | Rejected. It would double the access protocol, and its own bugs would drown the findings. |
| A new recorder on the product's phone and gateway, which also reads radio headers | Chosen. It sees what the phone discards, and needs only a federation's directory. |

The checker learns of faults from a short list and never from the nodes, whose word is what is in question.

## What it found

| fault | how it showed | what was done |
|---|---|---|
| The home granted an attach at a core that the phone had left, and ignored the phone until the challenge expired. | One attach of 9,409 took 13 s. | The phone starts again when its core goes, and the home refuses the stale response. |
| A call resumed through a dead replica, and waited 250 to 375 ms to try another. | Silences of 313 to 360 ms | It tries every 70 ms at first. |
| A replica that was cut off from its own shard kept its phones for the 3 s of its forwarding lease. | 65 silences of 0.4 to 2.3 s in 12 partitions | It stops after 50 ms with no majority in reach. The same run then had none, and the longest was 141 ms. |
| Packets that were refused for lack of credit were repeated in a handover, unbilled. | 616 bytes | The phone does not repeat them. |
| A leader that gave way because its disk had stalled applied nothing for 3 s, and went on forwarding. Raft ignores an append that starts below the commit index, and the new leader repeated its first until the slow disk acknowledged it. | 20 silences of up to 1.9 s | The follower trims such an append. Giving up the forwarding lease instead still left 460 ms, and broke the test that a stalled disk keeps forwarding. |
| A plane that reached only the minority of a split shard took its answers as proof of the route, and sought no detour. | 97 silences of up to 6 s, and 90 phones unserved for over 5 s | A node that is not ready no longer vouches for the route. Both counts fell to 0. |
| A subscriber who was deleted in mid-attach was told that authentication had failed. | 2 refusals, from a challenge made with the erased keys | The home refuses it as unknown. |

The third has a price: with two replicas of three paused, the last stops at once. Only withdrawing its claim to be ready would
have avoided that, but it would have gone on answering its phones' probes, and they would have stayed.

Two findings are left as limits:

- A node that reaches its shard and not the gateway, or not the phones, loses its share of the calls for as long as that lasts.
  Peers choose a replica by whether they reach it, and not by whether it reaches the next hop. The [gateway's case](half-connected-nodes.md) and the [phones'](mute-nodes.md) have since been fixed.
- For 3.1 s after a source loses a replica, its requests for grants queue behind reports that wait for that replica. A move that
  was not foreseen then ends in a surrender and a resumption.

## Rules that were wrong

| first form | why it was wrong | now |
|---|---|---|
| No address is held once every subscriber is deleted. | A deleted subscriber's session is parked for 35 minutes, since its phone may not have heard. | On every replica, each address is free or a session's. |
| Every delivered byte is billed, unless a node crashed. | A repeat is never billed, and a fault can destroy its original. | Packets within 250 ms of a handover are excused during a fault. |
| A failover shows as a change of carrier. | A carrier can crash and come back under the same name. | A crash at the carrier's core counts too, and a failover explains only the last second's traffic. |
| Any fault excuses all packets near a handover of either end. | Too loose: a fault of a plane that covers neither end destroys nothing of theirs, data from the far end has no copies, and a partner's move repeats no uplink. | Only packets that can be copies are excused, and only for a fault on their path. Six records give the same verdicts under both forms. |

The excuse cannot go altogether while only originals are metered: `loners` leaves 27,115 bytes unbilled with no crash.

## The two cases that `349f044` broke

Both were of `bytes_at_least_delivered`. Neither recurred at `8a818e9`, `e618625`, `89a279b` or `d69f801`, in one run of each schedule at each.

| run | unbilled | cause | what was done |
|---|---|---|---|
| `halves`, before its first fault | Four voice frames, 352 bytes | A call with no credit was topped up in mid-handover. The source refused the originals, and the target delivered their copies. | `5bf25c4` gives a copy its original's fate. |
| `crashes` | One uplink packet, 65 bytes | It fits a packet that went to a dead replica of the target, and then to another as a repeat. The schedule noted a 2 s death as an instant. | The schedule notes the 2 s as `hurt`. The product is unchanged, and the manual lists the loss. |

## Nodes that lose the phones

`mutes` passed at its first run, with a longest silence of 183 ms. To show that it can fail, it was also run on `cabfbcb`, the commit before the fix: 209 silences, of up to 5 s.

Its first fault drops only what three nodes send to the phones. Judged without that fault's excuse, four phones are short of uplink, by 94 to 226 bytes. In three the shortfall
is exactly one packet, which first arrived just after a handover whose ticket came from a sibling of the mute carrier. The likely cause: the carrier had released and no longer
metered, its ticket was lost, and a sibling's word settles nothing that was sent to the carrier, so the phone called the packet a repeat. The rule excuses it, as a copy in a fault.
The manual now lists this loss. At `8a818e9`, 95% of the run's unbilled bytes were uplink.

## A second reading of two changed tests

Both changes are in `29958c1`.

| test | verdict | evidence |
|---|---|---|
| The simulation's 300 further seeds | As strict | Seeds 1 to 600 give the same digests under the old harness and the new. At `8a818e9` they reach all 27 rare branches by themselves, `dropped_profile_behind` in one seed. 15 of the 300 reach it. |
| The idle phone's probe | Weaker | The old test saw a probe of every replica, and the new sees only that of the carrier. An idle phone that never asks the others passed the tests of `internal/phone` and `internal/sim`. Also demanding `probedAt == due + carrierFirst` catches it. |

`c1f07fa` adds that demand, and the test is again as strict as at `cabfbcb`. It fails for a phone that never asks the others, asks them 1 ms late, or skips its carrier.

## The first release's results

These were judged with the excuses that the next section removes, and by schedules that have since been replaced.

These runs are of commit `d69f801`, one of each schedule, on one 32-core AMD EPYC virtual machine, with seed 3, or 4 for `splits`. The first six ran at the same time.

| | `crashes` | `cuts` | `loners` | `splits` | `halves` | `mutes` | `overload` |
|---|--:|--:|--:|--:|--:|--:|--:|
| Handovers and resumptions | 42,202 | 38,615 | 42,233 | 42,541 | 42,437 | 43,015 | 40,204 |
| Longest unexcused silence in a call, ms | 160 | 49 | 141 | 141 | 123 | 203 | 44 |
| Longest unexcused time without a core, ms | 3,163 | 58 | 2,525 | 3,577 | 309 | 731 | 57 |
| Slowest unexcused revocation, ms | 609 | 18 | 503 | 364 | 11 | 53 | 11 |
| Largest overspend, bytes | 1,100 | 1,131 | 412 | 589 | 0 | 84 | 400 |
| Bytes delivered and not billed, of 523 to 561 million | 8,329,648 | 880 | 40,328 | 29,353 | 352 | 17,600 | 440 |

`halves` counted 93,170 packets handed to a sibling, `mutes` 91,049 passed after a phone, and `overload` 47,696 dropped as late.

No case was broken. A noted fault excuses every unbilled byte in the first table. Those of `crashes` include the unsaved counts of its killed nodes.
No overspend is more than the largest packet.

`mutes` can fail: on commit `cabfbcb`, whose nodes do not pass downlink on, it finds 209 silences of over 300 ms, the longest 5 s.

### On 16 machines

Two runs of commit `642ebe2`, with `--for 215s --seed 11` and `--for 265s --seed 12`, had a node or the recorder on each of 16 AMD EPYC virtual machines.
They added power cuts, slow disks, destroyed machines and wall clocks moved by 3 hours. In 251,913 handovers and resumptions they broke none of that
commit's rules, and the longest unexcused silence was 147 ms.

### The upgrade

A federation made by 0.1.0 had 1.5 million subscribers, six live sessions, 32 charging records and a snapshot at each home. After the steps in the
[changelog](../CHANGELOG.md), commit `349f044` showed the same subscribers, balances, plans, sessions, grants and ledgers. It knew the old top-up keys.
Phones that attached again kept their sessions' addresses, and were billed to the byte.

## Taking out the excuses

The audit broke no rule at `d69f801`, yet a later search found 36 faults in that release. The judge excused every phone whenever any ground core was down,
and 11 s of everybody's bytes at a crash. It held a bill only between what arrived and what was sent. No schedule aimed at a leader.

| question | options | chosen |
|---|---|---|
| Whom does a dead ground core excuse? | Everybody; its subscribers; each phone by role | By role. An anchor excuses its own addresses. A home excuses a call only once that must move, or its lease may have ended. |
| How much is "1 s of its traffic"? | Its mean rate, as the lab has it; its busiest second, as the simulation has it; what it really took in that second | What it took. It needs no extra packet of slack, and the three checkers stay different. |
| When is a balance overspent? | At the end; at any time | At any time. A later top-up hid most overspends. |
| How is the fence judged? | By the sender's epoch, with 250 ms for repeats; by the carried epoch | By the carried one, with nothing allowed. That is the product's own word, so it must also be no lower than the sender's. |
| How is a gateway killed? | A `baton gateway` process; inside the recorder | Inside, since a TUN interface hides the epoch. A pause leaves its socket unread. |
| How is a link stalled, with no netem? | SIGSTOP; an HTB class | HTB at 100 kbit/s, then released. A trickle passes. SIGSTOP holds all links, and the kernel's timestamps give it away. |

### At `8f60866`

The recorder was ported to that commit. It has no carried epoch, so the fence was not judged there.

| fault | schedule | found |
|---|---|---|
| Bytes unbilled at a crash | `crashes` | 10.1 MB; 1,636 of 8,800 bills short. With no fault, 17.8 MB were billed and not delivered. |
| A grant woken with its staged spend | `fades` | 5,508 bytes overspent by a caller that had 1,303 left when it resumed. The worst with no fault was 689 in one run, and 7,455 beside lesser faults. |
| A home's leader, or a plane's, that reaches only its siblings | `leaders` | 20 revocations took over 5 s, some in each fault, and 1,542 phones were stranded, for up to 17.6 s. |
| An unbar applied again after a bar | `desks` | **Not found.** The race was reached, but the home forgets an answer only after 4,096 requests or 262,144 results, and a crowded machine made at most 1,200 requests or 50,000 results a second. With that memory cut to a sixteenth, the rule broke. |

### In the new packet path

| commit | fault | cause |
|---|---|---|
| `7a66c80` | Uplink doubled and billed twice when the gateways' machine paused | The second gateway node took a phone's repeats for new packets. Frames now mark them. |
| `49f353a` | A deleted subscriber's last second of downlink unbilled | Its last report loses a race with the home's order to drop the session. |
| `49f353a` | Up to 5,118 bytes overspent after a gateway's death | What it delivered and had not handed in is written off as lost, and given again. |
| `49f353a` | Uplink doubled and billed twice for 3 s, when a site is cut off and runs on | Its gateway node takes over on the word of a minority of each anchor. |
| `5653893` | 14 packets of an old epoch after a later one's; 22 doubled | A gateway node whose links had stalled delivered its backlog, and took its turn back at once. |
| `5653893` | A call silent for the whole of one node's 5 s without its radio | With scheduling jitter the mesh sheds leg 1, and a phone that takes nothing replaces no leg. Reproduced in the simulation. |
| `6329505` | On crowded processors and with no fault, 586 silences where `8f60866` beside it had 10 | Only partly traced. With one gateway node there were 316. |

### Wrong guesses

- The first packets were not UDP, so none was voice, and the rule for calls judged nothing. A rule with no case now fails a run of all schedules.
- Doubles at "the" gateway were sought in its window for ten minutes. `baton init` had begun to make two.
- A recorder that was late sent all the ticks that it had missed, which made it later. It now skips them, and reports its longest stall.
- `old_owner_stops` took every resumption for one that waits for all replicas. The proof of a surrender is one replica's word, like a ticket, and now has a ticket's 3.1 s.
  It also took a datagram that a stall had held for one sent late.
- `attaches_end` demanded a refusal for a deleted subscriber while another home was down. Only all the homes together can give that one.
- A phone that attaches afresh and never gets a session cannot hand in its last counts. It is now treated as switched off. A deleted one is not.

## At `211d73d`

One run of each of 14 schedules, with seed 3. Four federations at a time shared 12 cores of a busy AMD EPYC, which kept the recorder itself waiting for 60 to 120 ms.

| rule | broken | of | cause, as found later |
|---|--:|--:|---|
| `arrive_once`, and `bytes_at_most_delivered` | 3, and 2 | 13,377,706, and 123,200 | The first gateway node resumed on a timer while its stand-in still sent. |
| `bytes_at_least_delivered` | 4 | 123,200 | A deleted subscriber's last count stayed in its phone. |
| `overspend` | 4 | 5,600 | A killed gateway's counts were written off as lost. |
| `not_stranded`, `attaches_end` | 233, 1 | 647,442, 157,184 | `desks` needs 5.4 processors. |
| `no_300ms_silence` | 4,257 | 2,214,441 | Starved nodes, and downlink that the recorder went on routing to a gateway node that was cut off. |

## Exact bills

The judge still allowed 200 ms billed and not delivered for any fault, a second at any gateway's death, and a second to a phone that never had another session. The last two hid real faults, and all three went.
The recorder also had two faults of its own. It gave the gateways their datagrams with a clock that it had read before it served the phones, and its lag left out the time that datagrams waited in the phones' socket.

The kernels that it must run on have no netem, so lasting delays and reordering are made inside the recorder, on what it receives. The radio's headers are noted before that, so the rules about what is on the air need no new slack.

The new schedule `uneven`, with seed 1, on the gateways and bills of `1741d45`:

| found | fault |
|---|---|
| 51 frames doubled and billed twice, all within 30 ms of a gateway's clean stop | The stand-in took leg 0 for the quicker. |
| No uplink for 17 s and then 13 s, from a second after a gateway's clock was slewed | Its check of lateness |
| 100 of 363 prepaid phones could send nothing, one with 1.98 MB left | Lost and capped packets were spent until they were written off. |

With flows, acknowledgements and renunciation in, one run of each of these had seed 1, 1,500 phones and three processors. At 4,400 phones those were too few, and the recorder stalled for a second.
No run doubled a packet or billed a byte that was not delivered.

| schedule | commit | broken |
|---|---|---|
| `gateways`, `uneven`, `cuts`, `fades`, `radios` | `f9ae1da` to `1b4df8c` | Nothing |
| `planes` | `95d02ac` | One phone overspent 1,366 bytes. It kept attaching anew in a call with another phone. |
| `sites` | `1b4df8c` | One frame was unbilled. Its phone detached 19 ms after it, and its gateway died 140 ms after that. |
| `blackouts` | `1b4df8c` | A phone that had attached anew could not use its last 5,075 bytes. |
| `crashes` | `1b4df8c` | 7 silences, of up to 1,659 ms, with two of a plane's nodes down. The longest at `765f78d` was 156 ms. |
| `stalls` | `1b4df8c` | 2 silences, of up to 1,009 ms. The longest at `765f78d` was 56 ms. |

`not_stranded` first blamed phones that had detached, since they now take an offer in order to end their session. It ignores a phone that has no address.

## A second reading of the tests that changed since `765f78d`

Where a form was weaker, the stricter one was put back and run.

| change | verdict | evidence |
|---|---|---|
| Fences are judged for each start of a gateway node | Weaker, and it hid a change in the product | The old test judged the far end, which sees all nodes. It fails for a node stalled 300 or 900 ms, and in some seeds at 120: the backlog goes out after the stand-in's later epoch. The design allows that, but no page said so. The old demand is back for the 9 of 12 cases that meet it. The audit counts the rest: 155 runs of packets in 35 runs. |
| A gateway may clear a voice mark | Weaker; restored | Any packet could lose its mark in the simulation, and the audit ignored marks and header checksums both ways. Now only a flow beyond the allowance may, and the audit has none. |
| Nonces are a set | As strict about reuse | Counters fail to rise in 6 of 3,100 seeds, and none repeats. |
| Overspend of what was sent to a liar is excused | Weaker; stays | No seed of 3,100 needs it, but a script does: an honest caller got 30,420 bytes for 30,000, with no death. The promises had no such allowance, and now list it. |
| A core's death within 1 s of a switch-off counts | Within the promises | No seed of 3,100 needs it. The check now also counts what was delivered and not billed. |
| `not_stranded` ignores detached phones | As strict | They are owed no service. A second departure no longer restarts its clock, which is stricter. |
| The lab judges the core that offers | As strict | The source is still judged for every release. |
| Gateway stops drain | As the real process does | Both recorders withdraw the downlink's route at once, and neither bounds lost frames. Only the simulation demands that a clean stop loses none. |
| The meter's and the serving path's tests of credit | Weaker, with the design | A replica used to stop a liar at its allowance. Cut off, it now only slows one, after twice the allowance and 256 kB. The test rounds each size down to an even number, and without that misses its bound by 6 bytes. |
| The phone's tests of spend | One demand was lost; restored | That a core which knows less cannot lower the spend |
| The home's tests of spend | As strict | Those of write-offs went with the code. Holds, denials and the phone's property test cover the same ground. |
| `TestCallPaysForOneRetune` | Stricter than the target, at four points | Two corners are added. Of 30 pairs of retune and radio, the target of a retune and a round trip fails only with no retune and a 4 ms radio: 9 to 11 ms against 8. In one other run a phone was not handed over by ticket. |
| The window of the test of parted calls | Hid nothing | Windows of 1, 2, 4 and 8 s all pass. It now demands that both ends have moved. With a 20 ms retune it allows 25 ms where the target says 15. |

## At `a705438`

Commit `a705438` on an AMD EPYC virtual machine, five schedules at a time on 4 to 6 processors each, with `--phones 1500`. Every schedule ran with seeds 1 and 2, and `gateways`, `uneven` and `desks` also with seed 3.
**Of these 35 runs, 31 broke no rule.** They made 474,309 handovers and resumptions, and the recorder never stalled for over 50 ms.

| promise | cases | broken |
|---|--:|--:|
| `single_owner` | 13,732,805 | 3 |
| `stale_rejected` | 16,640,088 | 0 |
| `identity_and_address` | 17,466,462 | 0 |
| `atomic_handover` | 1,060,980 | 0 |
| `usage_exactly_once` | 6,322,199 | 1 |
| `cut_off` | 14,070 | 0 |
| `profile_order` | 11,147,932 | 0 |
| `revocation` | 147,448 | 0 |
| The API | 289,324 | 0 |
| Prepaid credit | 13,904 | 1 |
| Packets | 14,915,388 | 0 |
| Calls | 3,483,411 | 0 |
| Service | 169,188 | 0 |

Of 8.4 GB delivered, 149,675 bytes went unbilled, and no byte was billed that was not delivered. The longest unexcused silence was 199 ms.

| rule | run | broken | what happened |
|---|---|--:|---|
| `old_owner_stops` | `blackouts`, seed 2 | 2 of 17,432 | A ground core restarted whole, and sent two phones packets under epochs that they had renounced 13.9 s before. They rejected them. |
| `old_owner_stops` | `overload`, seed 1 | 1 of 17,713 | A starved node sent under an old epoch 3.34 s after the next began. The phone rejected it. |
| `bytes_at_least_delivered` | `gateways`, seed 1 | 1 of 3,000 | 88 bytes of uplink went unbilled, outside the last 100 ms of any gateway node. |
| `whole_balance` | `planes`, seed 2 | 1 of 123 | A phone was refused service with 9,688 bytes left. |

**At the script's own 4,400 phones, those processors were too few, and all five runs failed.** The recorder itself stalled for 0.5 to 1.4 s in each. They were `desks`, `gateways`, `uneven`, `sites` and `stalls`, with seed 1.

| rule | broken | of | worst |
|---|--:|--:|---|
| `no_300ms_silence` | 3,884 | 956,196 | 4.4 s |
| `not_stranded` | 32 | 228,319 | 7.0 s |
| `attaches_end` | 3 | 56,600 | 11 s |
| `bytes_at_least_delivered` | 6 | 44,000 | In `sites`. The four that the verdict names are 88 to 176 bytes of uplink, which no stall excuses. |

No run that reached a verdict was repeated at the same size.

The first five runs had 4,400 phones and kept their processors 90% busy. The recorder stalled in each, so the rest had 1,500. Ten runs were stopped within a minute of their start, with no verdict:
five more at 4,400, and the first five at 1,500, which had been started on the same processors by mistake. No run at full size on enough processors was made.

| broken | what the record shows |
|---|---|
| `old_owner_stops`, `blackouts`, seed 2 | `ground-2` was dead for 14 s, and its phones renounced after 1 s. Within a second of its restart, one replica sent two of them packets under their old epochs. It probably serves what its log holds before it hears of the renunciation. |
| `old_owner_stops`, `overload`, seed 1 | Every node shared one processor with 24 busy loops. The last packet came 236 ms past the limit, and may have been sealed in time. |
| `bytes_at_least_delivered`, `gateways`, seed 1 | One frame. It is probably the only one that the stand-in took, just after an unbar and 195 ms before that node was killed. |
| `bytes_at_least_delivered`, `sites`, 4,400 phones | The four phones that are named last used a gateway node 186 to 395 ms before it was killed. Three had just been deleted, detached or moved to the other node. |
| `whole_balance`, `planes`, seed 2 | The phone stopped after 11,611 bytes of a top-up of 11,771, while its home showed 9,688 more. The cause was not traced. |

The unbilled frames look like one kind: a flow's last packets can stay known only to their gateway node for longer than 100 ms. None of these faults is mended.
An earlier run of `gateways`, on shared processors and before the last fixes, had one uplink silent for 350 ms at a gateway node's death, just after a handover. It did not recur at 1,500 phones, and was not traced.

## Moves, repeats, restores and restarts

The audit broke almost no rule at `26866c5`, yet a search by other means found over 50 faults there. It never moved a subscriber, repeated a request, restored a backup or switched a phone off,
and any dead core excused every call that it had lately covered.

| question | options | chosen |
|---|---|---|
| How are the operator's requests judged? | A search for a linear order; one clerk for each subscriber | One clerk each. The right state is then known after every request, and a backup's must be one that overlaps it in time. Races have their own two rules. |
| Which client? | The product's; one written from the manual | The second, for the clerks. The product's hides the node and the key of each attempt. |
| How is a restore seen? | A second record; the same phones, staying on | The same phones. Only they show an old session id meeting a new one. |
| When does a dead core excuse a call? | Always; only where no other covers it | The second, unless the call's home or anchor is down too. |
| When has a run starved? | The recorder stalls; the processors are full | Both, differently. Three processors are 95% busy at any load, while the recorder stalls for under 80 ms. So full processors void only a rule about prompt service, and only if it looks broken. At first they voided all the rules about time, which hid an owner that was 10 s late. |

With 4,400 phones on three processors and no fault, the old audit reported 14,502 broken cases and a stall of 2.3 s. The load now follows the processors.

### What the additions find at `26866c5`

One run of each, with seed 1, on 8 processors with 2,200 phones. `restarts` is from 3 processors and 1,100.

| rule | schedule | broken | what happened |
|---|---|--:|---|
| `restore/whole` | `backups` | 139 of 1,136 | A subscriber that moved was in the backup twice, so the restore gave up with 2,890 missing. Writes before it replaced accounts. |
| `restore/once` | `backups` | 7 of 12 | A second restore undid deletions and plans. |
| `nothing_reissued`, `phones_return` | `backups` | 905 of 906, 131 of 960 | Session ids began again. |
| `repeats_once` | All | 362 of 2,232 in `backups` | After a delete or a move, a repeat ran again or was answered 404. |
| `plans_agree` | All | 75 of 86 | Each home kept the rate that reached it last. |
| `records` | 3 of 7 | 1 or 2 a run | **Not known before.** A phone repeated an unacknowledged record to its subscriber's new home, which billed it again. |
| `overspend` | 6 of 7 | Up to 6,144 bytes | A phone that was switched off spent its last downlink again. |
| `bytes_at_least_delivered` | `restarts`, `backlog` | 2 of 2,200; 110 of 4,400 | 71 kB of one phone's uplink was refused after many restarts. A gateway node that no anchor heard went on sending packets out. |
| `within_5s` | `backlog` | 9 of 3,045 | A paused gateway node sent out its queue 6.7 s after a bar. |
| `old_owner_stops` | `homes` | 2 of 27,668 | A ground core that had restarted sent under an epoch that was renounced 9 s before. |

`blinks`, `windows` and `strands` dropped no call there on 8 processors, so they have not been shown to find a fault. Their links have no delay, and a retune takes 2 ms.

### What they found in the mended code

| rule | what happened | cause |
|---|---|---|
| `overspend` | 39 to 242 bytes in 6 of 23 runs, one with no fault | The hold took the greater of two legs' counts, which is too little when each has missed other frames. |
| `whole_balance` | A phone that had kept its memory was refused with 14,452 bytes left. | Its word pointed into a socket's buffer, which the simulation never used again. |
| `old_owner_stops` | A target sent under an old epoch 10.3 s after the phone had taken its way back. | The grant named only the source, and the home and the anchor were dead. |
| `old_owner_stops` | A starved plane sent 4.4 s late. | It took the copies for its next grant as its old epoch's. |
| `no_300ms_silence` | A gateway node died just after its anchors had stalled three times, and 70 calls were silent for 335 to 357 ms. With the cause gone the longest was 54 ms. | The mesh added 300 ms to every verdict after three stalls. Runs on full processors had shown this at every gateway's death, and it was taken for the machine's fault until `hiccups` made it happen on idle ones. |
| `old_owner_stops` | A node sent one batch as it woke from a pause of 14 s. | It had been queued before the pause. |

### Wrong guesses

- `restarts` gave a gateway node 1.5 s to stop, and a stop takes up to 2.3 s. That left 22 bills short, and 30 at `26866c5`, which looked like the fault being sought. The verdict now counts stops that were cut short.
- `backlog` kept the downlink on a gateway node that it had cut off, which the promises say drops a call.
- A stall of 160 ms lasted 290 on full processors, because the script waited behind the nodes. It now runs ahead of them.
- The judge forgot that a subscriber who has moved still waits for the home that its SIM names.
- It also held a phone to bytes that had died with both the phone and its plane. The promises let those go unbilled, and no node can hold what none knows of. That allowance was added after a run had broken the rule by 424 bytes.
- A node seemed to quote an older profile, once, half a second after a stall. The stalled queue had probably outlasted its rule and been overtaken. A stall now ends only when its queue is empty.
- A busy machine stalled the recorder about ten times in one second, each time for under 100 ms, and 19 silences were reported as broken. A run beside it stalled at the same moment. Stalls that come together now count together.

At 0363238, with seed 1, 20 of 23 schedules broke no rule and one could not be judged. In `blackouts` a node that had been paused for 14 s sent what it had queued before; the socket now discards that.
In `planes` one attach took 10.8 s, probably for the lease of a lost plane that held its grant. That was not traced or mended, and did not recur in three seeds at 2d8995f.

## At 2d8995f

All 24 schedules with seeds 1 to 3 and 2,200 phones, each on a virtual machine of 8 processors.
**None of the 72 runs broke a rule.** Eleven were short of processor time, and could not judge the rules about time.

| promise | cases | broken |
|---|--:|--:|
| `single_owner` | 39,505,956 | 0 |
| `stale_rejected` | 49,182,537 | 0 |
| `identity_and_address` | 51,526,245 | 0 |
| `atomic_handover` | 3,233,082 | 0 |
| `usage_exactly_once` | 18,471,154 | 0 |
| `cut_off` | 22,931 | 0 |
| `profile_order` | 32,113,845 | 0 |
| `revocation` | 370,744 | 0 |
| The API | 1,428,566 | 0 |
| Restores | 9,483 | 0 |
| Prepaid credit | 39,057 | 0 |
| Packets | 43,927,799 | 0 |
| Calls | 9,699,080 | 0 |
| Service | 460,133 | 0 |

## At 4eaf321, and after

The audit had not been run since 2d8995f. Each seed here was all 24 schedules with 1,100 phones, three at a time on 8 processors of a busy machine.

| code | seed | broke a rule | could not judge time |
|---|---|---|---|
| 4eaf321 | 1 | `uneven`, `desks`, `backlog` | `desks` |
| With bug 362's first fix | 2 | `leaders` | `desks`, `overload` |

- `uneven` and `desks` each had one phone overspend: [bug 362](bug-362-acknowledged-and-then-taken.md).
- In `backlog` two phones had 440 and 516 bytes unbilled after a gateway node's death, where 433 and 500 were allowed. The judge shares a run of frames out by time, so it allowed 4.92 and 3.81 frames of runs that jitter had stretched.
  If frames were 20 ms apart, all lay in the last 100 ms. The record has no time for each frame, so that is inferred. Rounding up would loosen the judge, and it was left as it is.
- In `leaders` five silences lasted 307 to 364 ms, in one second and six seconds into a cut. Frames from all three replicas were already 50 to 150 ms apart, and another federation had just been started on half of those processors. That is the likely cause, and is not proved.

## The totals at 4eaf321

Commit 4eaf321: all 24 schedules with seed 1 and 1,100 phones, three at a time on 8 processors. **Three runs broke a rule.**

| promise | cases | broken |
|---|--:|--:|
| `single_owner` | 6,701,042 | 0 |
| `stale_rejected` | 7,557,697 | 0 |
| `identity_and_address` | 7,936,107 | 0 |
| `atomic_handover` | 561,697 | 0 |
| `usage_exactly_once` | 3,049,493 | 2 |
| `cut_off` | 4,420 | 0 |
| `profile_order` | 5,450,737 | 0 |
| `revocation` | 58,222 | 0 |
| The API | 285,849 | 0 |
| Restores | 2,201 | 0 |
| Prepaid credit | 6,723 | 2 |
| Packets | 6,688,543 | 0 |
| Calls | 1,541,322 | 0 |
| Service | 86,428 | 0 |

Two phones overspent by about 1 kB each, which is [bug 362](bug-362-acknowledged-and-then-taken.md). Two bills were 7 and 16 bytes shorter than the judge allowed after a gateway node's death.
With so few phones `carries_on_board` had no case.

[audit-of-changes.md](audit-of-changes.md) goes on from here.

## The last record before 0.5.0

Commit 4eaf321: all 24 schedules with seed 1 and 1,100 phones, three at a time on 8 processors. **Three runs broke a rule.**

| promise | cases | broken |
|---|--:|--:|
| `single_owner` | 6,701,042 | 0 |
| `stale_rejected` | 7,557,697 | 0 |
| `identity_and_address` | 7,936,107 | 0 |
| `atomic_handover` | 561,697 | 0 |
| `usage_exactly_once` | 3,049,493 | 2 |
| `cut_off` | 4,420 | 0 |
| `profile_order` | 5,450,737 | 0 |
| `revocation` | 58,222 | 0 |
| The API | 285,849 | 0 |
| Restores | 2,201 | 0 |
| Prepaid credit | 6,723 | 2 |
| Packets | 6,688,543 | 0 |
| Calls | 1,541,322 | 0 |
| Service | 86,428 | 0 |

Two phones overspent by about 1 kB each, which is [bug 362](bug-362-acknowledged-and-then-taken.md). Two bills were 7 and 16 bytes shorter than the judge allowed after a gateway node's death.
With so few phones `carries_on_board` has no case.
