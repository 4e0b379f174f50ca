# Bug 95: overload dropped nearly every call (partly fixed)

**Found by** the lab.

**How it showed.** `overload.yaml` dropped 14,086 of 16,000 calls. After a queue of 45 ms, new calls could be refused for 30 s.

**Cause.** The level of shedding followed the queue, which every stall makes, and fell only while much time was spare.

**Fix.** The level moves by a count of packets against what the node has carried. A stall now sheds no call. See [overload-by-count.md](overload-by-count.md) for six rules and their figures.

**Still open.** On 55 separate machines that scenario still dropped 14,265 and 15,998 calls.

**Tried: admission for calls that arrive.** A call that is handed over to a hop which is shedding loses its standing, so that the hop keeps the calls that it has. Calls kept by the uneven hop of `triage_test.go`, which can carry 2,000, as the mean of four seeds:

| an arrival counts as new | of 1,500 | of 1,900 | of 3,500 | of 7,500 | of 14,500 |
|---|---|---|---|---|---|
| Never, as now | 1,488 | 1,612 | 1,556 | 1,273 | 1,261 |
| While new calls are refused | 1,379 | 1,132 | 1,452 | 1,500 | 1,558 |
| While established calls are shed | 1,488 | 1,682 | 1,339 | 1,482 | 1,591 |

It gains a quarter far past the limit, and loses nearer to it, which is the commoner case. It is not in the code.
The table also shows that shedding itself does not collapse: seven times the limit keeps four fifths of what twice the limit does. So the real shard loses its calls to work that the model lacks, such as signals and its log.
One such loop is gone: see [bug 89](bug-089-storm-on-one-machine.md#a-slow-log-took-every-repeat). The marked test takes 32 processors, and has not been played since.

**Admission** has since ended it where a link or a stated capacity is the limit, but not for a storm onto processors that are only measured: see [Proving a limit](proving-a-limit.md#the-processor).
Midway through that work, the marked test's 28,000 calls left 17, 5,327 and 5,427 clear, with the lab 330 to 540 ms late.

## Four times the calls

`fourfold_test.go` gives one plane processors for a budget of about 36 calls. It has 15, and three emergency calls begin. 129 more are handed over in one window, or dialled within 4 s. Four subscribers are barred meanwhile, and in half the cases the leader dies after 3 s.
Each byte that its replicas read or sent was charged to its kind, four times a second. At first no settled call outlived the handovers, and bars took over 5 s. The causes, in the order in which they showed:

| what the trace showed | change |
|---|---|
| Beacons for calls that were still at their source took 70% of the processors. | A subscription says whether it is optional, and a replica that is short of time ends those. |
| The budget rose from 16 to 47 while the nodes drowned. Calls whose frames were dropped measured as small ones. | No call is measured over a span with a queue, and no budget rises while new calls are shed. |
| A queue stood at 150 ms for seconds, with the count of packets under the capacity. Handovers and the log took the rest. | A queue of 60 ms ends the calls that came with the shortage, and from 100 ms their packets are dropped. |
| A phone gave up a target that took 160 ms to answer its ticket, resumed at its source, and was handed over again, round and round. | It waits for a target that has said that it is overloaded. |
| Refused calls moved at 40 a second, where the window allows 15. | They spread over the whole window. A source lets one go only on a fresh answer, which a replica with a queue does not give. |
| An ended call sent on for 300 ms, and for ever if its packets were dropped unread. | One note ends it, sent when it loses its place or as its source releases it. |
| After a death, the calls that had changed replicas were all equally old, so settled ones were ended first. | Replicas tell each other their calls' ages. |
| With a replica dead, its new callers became established on their second legs, and were then given places as settled calls. | The second leg's replica refuses them. |
| All the dead replica's calls went to one sibling, which was carrying only some of their second legs. | They are shared if that one is shedding. |

**Tried and dropped.** Telling siblings only of calls that are admitted under strain missed those that never had a place. Naming only the old calls, with no age, left a replica's own settled calls behind any that it had taken over.
Letting the note only make a call new, so that the target's first refusal ends it, left more to send. The first note was also sent for a grant that was only staged, which the simulation reported as a second owner.

**On real processes** (`test/known/testdata/starved-shard.yaml`), a plane's three nodes share one processor with four busy loops, for a budget of about 1,200. It has 400 calls, and is handed 4,200. The first run showed three more causes:

- A loop that is behind has turns of 50 ms, and each counted for only 20. So a shortage took 2 s to prove.
- One replica proved its budget and ended calls. The shard's count then fell under the budget, so another never proved its own, and went from 745 calls to 1,475. A replica that has over its share now proves it too.
- With two replicas left, the budget was the greater of their measures. It is now the mean.

| build | leader dies | settled calls dropped, of 400 | slowest bar | the lab ran late by |
|---|---|---|---|---|
| Before | No | 145; 0 | 0.7; 0.3 s | 23; 18 ms |
| The simulation's changes | Yes | 145 | 1.3 s | 41 ms |
| And those three | Yes | 0; 56 | 1.1; 1.8 s | 81; 1,035 ms |
| The last build, in the marked test on 7 processors, with one seed | Yes | 31; 227; 352; 400 | 1.0 to 1.3 s | 13 to 23 ms |

In every run all ten emergency calls were clear, no session was lost, and the bills were exact. **But the settled calls are not kept.** The last four runs were calm, and were not traced.
The simulation then passed five new seeds of five in three of its cases. With handovers and a death, one seed lost one call of 15: two replicas have just enough time for those handovers beside 18 calls.
Optional beacons were then rationed by a node's capacity, and not its calls. That build passed five further seeds in all four cases.

A smaller copy, of 250 and 2,500 calls beside eight busy loops, left the rest of the lab only two processors. So it ran 145 to 918 ms late, and shows starvation everywhere rather than of one shard. In turn, with the leader's death:

| build | settled calls dropped | emergency calls clear, of 10 | resumptions | stranded | slowest bar | promises broken |
|---|---|---|---|---|---|---|
| This one | 246; 250 | 10; 0 | 91; 359 | 0; 842 | 1.7; 1.9 s | None |
| 0.6.0 | 250; 250 | 5; 0 | 1,259; 2,311 | 0; 2,054 | 2.9; 4.1 s | None; `atomic_handover` 6 times |

Its trace shows two things that were not tried. A turn closes at most one of the gauge's windows, so with turns of 80 ms the level took 0.8 s to rise; a standing queue could defer reservations meanwhile. And these nodes carried less than the 40,000 packets a second below which no capacity is believed.

## The trace of the starved shard

A model printed each replica's calls, its calls from before the shortage, its budget, level and queue ten times a second, and set the settled calls' silences beside that.
The host is shared: one node's capacity went from 220,000 packets a second to 80,000 within a second. So single runs show causes, and no more.

| what the trace showed | change |
|---|---|
| 1,196 calls of 1,402 counted as older than the shortage, where 400 were. The storm had run for 2.8 s when the budget was proved, and only its last 1.6 s gave way. After the death those filled the survivors, and none could be ended. | The surge is followed back to its start, by the places' own times (`triage.SurgeBegan`). |
| The rule that drops the newer calls' packets from 100 ms was in the manual and the book, **but nothing called it.** | The packet path does. |
| Reservations were given behind a queue of 140 ms, since the count was under the measure. | A queue that stands at 60 ms defers them. |
| With long turns the level stayed at 30 to 43 for a second, while every second leg was read and dropped as late. | A replica that is short and has that queue sheds them at once. |
| A quarter of the newer calls was ended in 400 ms, while the queue rose from 98 to 173 ms. | From 100 ms, all beyond half of its share go at once. |
| With a node dead, redials filled the survivors to 90%, and the next dip drowned them. | A proved budget is then two thirds of the measure. |
| The restarted replica took every call that came to it for new, and says such ages to its siblings. 33 settled calls were ended as the newest just after. That link is from the code. | Of two ages, the older holds. |
| Phones took 279 ms to find the leader dead, and 78 calls dropped. A full replica is given 150 ms, and any turn of over 33 ms at its siblings began that count anew. | The siblings need be heard steadily for only 50 ms. |
| Past 150 ms all packets were dropped, and then calls were shed by lot, though the settled ones were a sixth of the load. | If they were under half, theirs may wait 300 ms, and so does the lot. |

| each adds to the one before | settled calls dropped, of 400 | settled calls clear | arrivals clear |
|---|---|---|---|
| Before | 1; 116; 0; 49; 0 | 0; 0; 400; 13; 400 | 0 to 1,399 |
| Rows 1, 2 and 7 | 63; 0; 37; 0 | 43; 121; 115; 400 | 0 to 72 |
| Tried: and no rise of the budget while handovers are turned away | 0; 0; 0; 0 | 266; 334; 290; 379 | 45 to 487 |
| Rows 3 to 6, in its place | 0; 78; 0 | 139; 267; 220 | 1 to 458 |
| Row 8 | 0; 0; 200 | 333; 400; 0 | 0 to 1,245 |
| Row 9, and all newer calls ended at 150 ms | 0; 0; 0; 0; 0 | 400 in all | 0 to 324 |
| **Row 9 without that, as it is now** | 0; 0; 0; 0 | 369; 400; 400; 400 | 0 to 641 |

The tried row was dropped: a budget follows every dip, so under a steady stream of handovers it would only ever fall.
All 28 runs had the scenario's one seed. In each, the ten emergency calls were clear, no bar took over 2.2 s, and no promise broke.

**What those cost.** A shard with a proved budget ends more of the surge's calls, and sooner. With a node dead it admits a third fewer.
**Not changed:** when both survivors were silent for 50 ms, about 900 arrivals seem to have left for their source, and came back in one burst.

Each of these tests failed without its change:

| test | what it printed |
|---|---|
| `TestTheWholeOfALongSurgeGivesWayToTheSettledCalls` | 912 calls are left |
| `TestOnlyTheCallsThatCameWithAShortageYieldToItsQueue` | a call (settled: false) has uplink: true |
| `TestAQueueThatCostsPacketsDefersReservationsWhateverTheirCount` | the verdict is 1, and should be 2 |
| `TestTheSurvivorsOfADeathGiveTheirSlackToNoNewCall` | the budget is 1800 |
| `TestAFullReplicaIsFoundDeadBesideASiblingWithLongTurns` | after 220ms it is down: false |
| `TestAFewCallsFromBeforeASurgeOutwaitItsQueue` | of 3 older calls, 0 are carried after 250ms |

Row 4 has no test. The second test plays row 7, but was not run without that row alone.

**Cost of the earlier changes.** A call has no refuge at a core that is short of time. A call that its target has refused for 1.5 s no longer gets a place that comes free in the 300 ms after its move. The shipped storms have not been timed against these changes.

**Test.** `TestAShardThatIsOfferedFourTimesItsCallsKeepsItsPromises`, `TestNoLevelOutlastsAnOverloadHoweverLittleTimeIsSpare`, `TestAnUnevenHopKeepsMostOfTheCallsThatItCanCarry`. `TestKnownAShardKeepsItsCallsHoweverManyMoreCome` is expected to fail.

## Why emergency calls seemed worse than in 0.7.0

`starved-shard.yaml` ran twelve times with each build, in turn, six labs at once on 32 processors. That starves it more than a quiet machine does. Each emergency call's record was then read, and not only its verdict.

| | runs with an unclear emergency call | runs in which one's first frame took over 300 ms | settled calls dropped, of 400 |
|---|---|---|---|
| 0.7.0 | 2 | 7 | 0 to 373, median 139 |
| Level 6 | 11 | 11 | 56 to 400, median 364 |

**Part of the difference is the checker's.** Since c45ab745 it counts an emergency caller's silences whatever its entitlement. 0.7.0's called all ten calls clear in five runs whose first frames took 308 to 469 ms.

**Most such calls lose no frame.** Their first uplink is late. The lab's callers dial as they attach, so the first frame waits for the phone's Ask and the gateway's Use, and then for itself: three passes through a queue of over 100 ms. Emergency packets are never shed, but they wait with the rest.

**Level 6 also drops more settled calls at that load, and that is not traced.** The two builds' profiles are alike. A guess: its shard keeps its leader and answers READY at once, so handovers keep coming where 0.7.0's timed out.

**Not built:** the priority queue for emergency packets. A disaster has thousands of those, and votes would wait behind them.

## Why level 6 dropped more than 0.7.0

`starved-shard.yaml` ran in turn with each build, on four processors of a busy machine. Level 6 dropped 17, 243, 400 and 69 settled calls, and 0.7.0 dropped 0, 0, 0 and 284. The flight records were then read for when those were.

**A replica that came back had no budget (2760).** Each replica proved one for itself. The leader that was killed restarted at 15.1 s. While its siblings refused calls, it admitted every one that turned to it, drowned at 16.5 s, and proved a budget at 18.3. It then ended 990 calls, 75 of them settled.
0.7.0 has the same hole. But in three of its four runs that replica proved no budget before the end, and in the two that were read it dropped no late packet. The likely reason is that it catches up more slowly, with no priority queue.

A replica's report now has its proof, from level 6, and a sibling that has none takes it. A call that changes replicas in a shortage takes its age along, so it is not ended as the newest. In four runs with that, the restarted replica had the budget within a second.

**Other drops** came as the leader died, with silences just over 300 ms, or in runs whose phones were themselves over 100 ms late.

**The fix's gain is not shown.** With it, four runs dropped 241, 28, 0 and 400, none as the replica came back. But in three of them the lab was over 130 ms late, and the machine had grown busier. Six labs at once on 32 processors of a noisy host ran 480 ms late or more, and every build dropped all 400.

**Seen, and left:** in both releases a replica ends hundreds of calls, waits 1.6 s, and is filled again at once by those that it has refused. Each such round is a risk to the settled calls. To lower the proved budget itself ended too many, and failed `TestTheWholeOfALongSurgeGivesWayToTheSettledCalls`. [A patch](paths/refill-slowly-after-ending-calls.patch) refills by 15% a second instead. It passes the book's tests, but had only those useless runs, so it is not in.
