# A call is carried in intervals

## The problem

An edge played a whole native phone for every packet, and since it has a mirror it also coded, compared and mirrored that phone's books for every frame. Calls alone filled about 85% of the loop in `standard-storm`.

A profile of a real pair with 1,500 calls, on three busy processors, gave 442 µs for a call-second:

| | µs |
|---|---|
| Keeping: the books' coding and commit 22, their differences 46, the mirror's applying them 59 | 127 |
| The phone's logic, with its seals | 103 |
| System calls of both members | 70 |
| Prefetching about 50 cache lines each way | 68 |
| Timers, reports and checkpoints | 18 |
| The rest | 56 |

So the mirror had made keeping the largest part, and any design had to begin with that.

`BenchmarkCalls` in `internal/edge` measures the same without system calls. The real nodes run between the edge's turns, and empty its caches.

## The options

Only the last was built. The others' figures are worked out from the profile.

| option | would save | why not |
|---|---|---|
| Lay the phone's hot fields side by side, and change no logic | About 45 µs | The books would still be written for each frame |
| Compare the books in the loop, and let the mirror store the differences unread | About 95 | Every frame must still have reached the counts |
| A small record of each call's sums, put for each frame | About 100 of the keeping | Each put is a look-up in the index of both members: 27 µs, against 7 for a journal |
| A second packet path for edges, as the skeleton has | Most | Every rule would be written twice |
| **Intervals and a journal** | See below | |

## The design

A phone decides once, when its books are stored, that its call may go on for up to half a second: `phone/interval.go`. The decision is a record of about 130 bytes, with the far end, the flows, what the beacons said, and room in bytes and frames. The room is what can pass before a report, a checkpoint or the end of the credit would come into sight.

A frame that fits is numbered, sealed, judged and delivered by the same functions as any other. It skips the look-ups and the accounts. When the interval ends, the same accounting functions are given the sums.

**Everything else ends the interval first.** The Beam hands out a phone only through two functions that do so, and so does a timer's step. So none of the phone's other 350 methods has to know of intervals. Ending it only where a figure is read was rejected, since one missed reader would be a wrong bill.

**Intervals begin only when books are stored.** That makes the keeping simple: the books say which figures a step adds to, and each frame adds one word and its UE's serial number to the turn's page of a journal (`proxy/journal.go`). The mirror stores a page as any record, unread. A successor links the steps by UE once, and replays a UE's when it restores it. A page goes when no stored books precede it, which is a rule about books and not about time, so a stalled loop cannot lose one.

The gateway's Acks are in the journal too. Without them a successor would still be right, but an edge and a gateway that died together would lose half a second of uplink that they do not lose today.

The retransmission ring stayed with each phone. One ring for the whole Beam would save about 3 µs, and needs back links and a copy at each repeat.

## How it is checked

`TestIntervalsChangeNeitherThePacketsNorWhatASuccessorFinds` gives two phones the same random call, and lets only one begin intervals. After every turn both must have carried the same bytes, and books plus steps must equal the other's books. It fails if Acks are not replayed, if the room ignores the credit, or if a round is called proven one too soon.

The simulation's test of a killed edge did not notice pages that were deleted too early, nor steps that were replayed twice. `TestSuccessorsBillSteadyCallsExactlyFromTheJournal` does.

## What each step gained

All builds are without PGO, on a shared machine with a load of 30 to 90. Compare only within a row or a column of one table.

`BenchmarkCalls`, with 2,500 calls. The three builds ran side by side. Figures are µs for a call-second: the loop's, and the stream's at both members.

| calls | before | intervals | and the later steps |
|---|---|---|---|
| Mixed: 30% prepaid, 10% between UEs | 254 + 112; 237 + 105 | 160 + 40; 172 + 42 | 137 + 29; 114 + 25 |
| Postpaid | 228 + 80 | 164 + 39 | 160 + 32 |
| Prepaid | 254 + 161 | 175 + 41 | 153 + 30 |
| Between UEs | 304 + 154 | 185 + 56 | 160 + 39 |
| Mixed, 25,000, before the last three steps | 222 + 108 | | 118 + 19 |

The stream has about 2.0 kB for a call-second, where it had 2.3, and 2.7 kB with 25,000 calls, where it had 7.4.

| later step | by itself |
|---|---|
| The wallet's tick and the checkpoint fall on a report | 2% of the loop, and 4% of the stream |
| Intervals begin right after an arrival, and while a call waits to change legs | Not timed. A handover had left about 16 frames each way to be counted one by one. |
| One look-up of the tunnel, a search of few bundles, one line of the proxy's UE, and no differences of pages or checkpoints | 4 to 14% of the loop, and 13 to 20% of the stream |
| A silent core is watched from within the interval | In a starved storm, frames that were sent ended 11,000 intervals in 2 s, and then 600 |
| No probe's timer between intervals | Timers ended 4.0 intervals of a call in a second, and then 2.3 |
| No word to the mirror of a turn that had no deliveries | Not timed |

**A real pair gains much less than the benchmark.** These count the whole life of both members.

| processor-seconds of the edges | before | intervals | and the later steps |
|---|---|---|---|
| 1,200 calls for 8 s, in turn on three processors | 4.8, 5.3 | 4.1, 3.7 | 3.9, 3.5 |
| `standard-storm`, in turn on 32 quiet ones, with other work on the edge too | 105, 100, 95 | 94, 90, 87, with the first three later steps | |

In that storm the gap's p99.9 fell from 106, 86 and 68 ms to 69, 57 and 52. The goal of a third of 0.7.0's 81 s is far off.

## What it cost

- A successor restores 2,750 calls in about 84 ms, where it took 75 (`BenchmarkTakeover`, one run each). An earlier form, which made a rise of every step and not only of the unsettled ones, took 100.
- A phone with flows is about 130 bytes larger.
- Native phones begin no intervals, and their prefetching has one more link. Their crowds took 4.7 and 5.7 s against 4.2 and 5.3, but the nodes took 7 to 8% more in the same runs, so that shows no loss and excludes no small one.
- Bug 2380.

## What failed

- **Wrong guess: that the loop would fall to a third.** Its time was thought to be cache misses. With huge pages it is mostly instructions, in a long tail. Only the cipher has over 4%.
- **Wrong guess: that a call would end two intervals a second.** Counters in a storm showed five at rest, and 18 beside a slow core, which was worse than having none. The benchmark's core is never late, so it could not show that.
- **A mirror that does not answer word of a turn's leaving** would save one of a turn's four datagrams. But the fault test's "both stall" was then silent for 62.6 ms, which is over its bound. [The patch](paths/mirror-skips-a-beats-answer.patch).
- The prefetch chains, `unwritten` and the books' coding all stay, since data and native phones need them.

## What further seeds found

`TestWholeEdgeSeeds` played seeds 91000 to 91899, with intervals and with none.

| seed | with intervals | with none |
|---|---|---|
| 91163 | 60 bytes of downlink unbilled (2381) | The same |
| 91176 | 120 bytes (2381) | Passes, with other timing |
| 91789 | An edge has counts to save at the end (2382) | The same |

In the first two, just those bytes were written off by `Beam.Verdict` in a hurry, since their path was in doubt. Whether the doubt was wrong, or the checker lacks an excuse, was not traced.
Seed 109 once left 60 bytes unbilled too, between two steps of this work. It passed once 2420 and 2421 were fixed. Its two runs first differ just after a source is killed behind a handover, which is 2420's case, but they differ from then on, so that is no proof.

## What is left

In a real pair with 1,500 calls, after the first step, `perf` gave 314 µs for a call-second:

| | µs | what could cut it |
|---|---|---|
| Frames, in the loop: 42 of prefetching, 13 of the cipher | 143 | A trunk: one seal for a datagram, and a second copy dropped unread |
| System calls | 66 | They are paid by the turn: about a dozen, and four wake-ups |
| Reports and checkpoints | 16 | |
| The books' differences, at both members | 16 | Books that begin an interval could go whole, for 35% more bytes |
| Reading the clock | 11 | `mono.Now` is a system call, made dozens of times in a turn |

In a storm of 5,000 UEs, system calls were a quarter of the edges' time and packets about a fifth. So the storm's next gains are in turns and procedures.
