# Bounded work in the log, and bars ahead of bulk

**The problem.** Four faults had one root. With no node failing, an operator's request within the documented limits stopped a shard for seconds
([407](bug-407-plans-walk-every-subscriber.md), [408](bug-408-withdrawals-stall-a-plane.md), [409](bug-409-top-ups-searched-in-line.md)), or put hundreds of thousands of entries ahead of a bar
([393](bug-393-bars-behind-a-plan.md)). Bug 191 had been the same, and its fix reached one function. So the aim was a rule that a test enforces.

## The others of the kind

Found by reading every loop that a log entry reaches, and then by the test and the load below.

| walk | grew with | now |
|---|---|---|
| A plan's name, for each row of a batch | Plans: 40 million comparisons at the limits | A map |
| The end of a minute | Parked sessions | Chores |
| A feed's trimming, and a lease's end | Addresses that wait to be freed | Chores |
| A beat, the end of a round of reckonings, a retirement | Holds | One round of chores |
| Ageing drafts; a reckoning or a barrier, for each home | Drafts | One round of chores |
| The first request after a quiet minute | Claims, up to 524,288 | A quota for each request |
| An announcement | Past moves | A quota for each |
| Passing reports on | Those that waited | The leader logs a quota at a time |
| One turn of the leader | Every waiting read, and every batch that had come | One large read in a turn, and batches take turns |
| The API | Bodies being decoded: [bug 440](bug-440-decoding-starves-the-log.md) | They take turns |

## Work that is left over: options

| option | why not |
|---|---|
| Stop by the clock, in the middle of an entry, as a snapshot does | Replicas would agree, but later entries would still wait for the rest. |
| Keep the cursor at the leader | An election would lose it, and with it a revocation. |
| **Leave it in the state, and log a chore** | Chosen. Any leader can go on, and the leader can pace it. |

A plan's change must raise its subscribers' versions at one index. If a walk raised them, a context staged meanwhile would have the new service under the old version, and READY compares only versions.
So a row catches up with its plan's count of changes when it is read. That does just what the walk did, and the logs of the last release replay to the same bytes.

## Bars and bulk: options

| option | why not |
|---|---|
| A second feed for bars | A bar could overtake the entry that brings its session, and leases and the witness of a loss both rest on one order. |
| Put off any update while its feed is long | During a plan's change that is always, so one subscriber's zero balance would wait behind them all. And a batch would be answered long before it took effect. |
| **Keep bulk out of the feed until there is room** | Chosen. A batch is answered only once its entries are near the front. |

My first walk waited until every feed had room. One thin link would then have put off a plan's change at all other cores, where before each feed drained by itself.
The walk now only lists what each core is owed. Batches do still wait for the slowest feed that is moving: they fail with 503 and change nothing, which breaks no promise.

## The test: options

| option | why not |
|---|---|
| Time each entry | It depends on the machine, and needs tables of millions. |
| Have the state machines charge a meter | A new loop that forgets to charge escapes. |
| Compare the work at two sizes | The mix of commands in an entry differs too, so the ratio is noisy, and it names no line. |
| **Count the turns of every loop, in rewritten sources** | Chosen. A run may be as long as its command's bytes and 96 more. With a quota of 2, tables of 288 rows show any walk, by file and line. |

Every member of each union that the log is read from must be applied beside full tables, or be listed with a reason. That caught a new command within minutes of its being written.
The test cannot see a new table that its script leaves empty, the copy when a slice or a hash table grows, or a walk by the leader outside the log.

## On real processes

Twelve nodes with two Go processors each, on nine of an Intel Xeon's, beside other work. One home shard had 2 million subscribers. One phone's call changed plane every 2 s, and another phone was barred
every 2 s through the other ground core. Requests went to the home's leader, 250 at once unless fewer are given. A bar's time runs from its sending to its answer, or to its phone's last packet if that is later.

| requests | longest silence, ms | slowest bar, ms | the last release |
|---|--:|--:|---|
| None | 23 | 81 | |
| Importing the 2 million, in 30.6 s | 48 | 119 | 27 and 205, in 32.7 s |
| 4,000 new plans, and 1,000 changes of the one that all have | 44 | 193 | |
| 250 batches of 10,000 changes of plan; 84 got 429 | 23 | 294 | |
| 2,500 batches of 100 balances | 24 | 424 | |
| 100 batches of 10,000 bars | 24 | 371 | 91 and 730, and an election |
| 1.5 million top-ups for three subscribers, four batches at once | 23 | 240 | |
| 750 searches | 22 | 149 | 461 and 2,380, and two elections |
| Announcing and listing a million cells | 27 | 182 | |
| 270 withdrawals from them | 23 | 80 | |
| A backup | 26 | 147 | |
| Deleting 400,000, eight batches at once | 22 | 139 | |

No leader changed. Each row has only 2 to 18 bars. Two earlier runs had worse ones: 1,353 ms with an election, which was bug 440, and 615 ms after its fix.

With 390,000 sessions behind one feed, in the lab, a change of their plan had been fed and trimmed after 4.2 s, and two in a row after 4.0 s. Batches then set a balance for 380,000 of them in 6.2 s.
The slowest of 72 bars took 166 ms, and the longest silence was 44 ms. So one feed can take a plan's change to about 450,000 sessions within the 5 s of `revocation`, and no more.
