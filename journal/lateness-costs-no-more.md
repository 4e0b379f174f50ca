# A late call costs no more

## The problem

An edge that was behind stored 15.7 books for a call-second, and one that kept up 3.6. So lateness made work, and that made the edge later. It also shed packets in a way that dropped calls, and ended calls that it could have carried.

[Counters](paths/count-a-calls-work.patch) in the phone named each cause, by its callers. All builds are without PGO, on a shared machine whose speed varied 1.8-fold. Trust the counts.

## What ended an interval, or prevented the next

Five hundred calls that talk for 48% of the time, on three processors, with one storm. "Robbed" is `bench/thief.py --share 0.6 --pause 10-40`. Figures are for a call-second, from one run each.

| | before, quiet | before, robbed | after, robbed |
|---|---|---|---|
| Books, at rest | 4.5 | 5.2 | 2.8 |
| Books, in the storm | 6.9 | 9.7 | 5.0 |
| Books, in the 3 s that hold the dialling | 9.1 | 9.8 | 4.0 |
| Frames outside an interval, at rest | 1.5 | 2.2 | 0.2 |
| Likewise, in the storm | 2.7 | 5.4 | 1.0 |
| Likewise, while dialling | 9.3 | 10.0 | 3.0 |
| A phone's steps, in the storm | 4.5 | 6.3 | 3.9 |

The floor at rest is 2.35: two reports, and a third of a packet of data. A handover adds about 15 books.

The changes went in together, so this is what each cause had counted, robbed:

| cause | a call-second | change |
|---|---|---|
| An interval with no frame, or one that could not begin, was not tried again before a frame of downlink | 1.2 to 2.9 books | It is tried whenever books are stored, unless only data has come since the last. |
| Both directions had paused for 42 ms | 0.3 to 0.7 | A call keeps its interval through any pause. The judging of silences reads no count, so it runs inside. |
| A new call is unproved for 400 ms | 4.2, while dialling | That is only a mark on its frames. The first Ack is not awaited either. |
| A change of legs, or a lame one | 0.3 to 0.9 | Legs are tended inside. A repeat or a report still ends the interval. |
| A timer with nothing due | 0.4 to 1.5 | The report's, the tick's and the probe's times are read back when it rings. Any other timer counts as due. |
| A frame came after 500 ms, just ahead of the late timer | 0.2 | An interval lasts until its report. |
| After a stall the core seems silent, and each call sets a timer | 1.2 timers, and up to 4.5 in `standard-storm` | They wait in a list that the core's next word empties. |
| A far end is a stranger until its UE has answered. Each of its frames took a checkpoint, up to eight. | 1.4 checkpoints, as 6,000 dialled | Those after the first share one a second. |

| option | why not |
|---|---|
| Run every part's step inside the interval, and have each end it when it reads a count | One missed reader is a wrong bill. Three times that can be read back cover nearly all the idle timers. |
| More open rounds than six | No interval ended for that, even at 6,000 calls that dropped. |
| Let a Status, a Counted or a forwarded frame leave the interval going | They are about half of a handover's books, and each touches the counts. |

`TestACallSecondStoresNoMoreWhenItPausesOrItsEdgeIsLate` pins the books. It has steady, pausing, late, and pausing and late calls at 2.40, 2.45, 2.59 and 2.61. They had 3.83, 4.11, 3.85 and 4.65.

**What the test of equivalence found.** An Ack of no bytes leaves a count with no name, and an interval's books named its Acks by that count. They now use the flow account's name. An Ack of more than was sent no longer fits an interval, since it has another edge's bytes. With replicas that fail, it also showed that a frame after a long pause tended its legs differently.

## A frame's misses

A profile by line, of `BenchmarkCalls/pausing`, found loads that no prefetch covered.

| load | share of the loop | after |
|---|---|---|
| The UE's plan, read for each frame since 4057 | 8.3% | None |
| The symptom of a pause: the profile, the credit and the cover | 2.0% | An interval rules those out. |
| The far end's address, the troubles, the emergency and the beacons | 2.5% | Moved, or fetched |
| In an edge that sheds: the door's notes, and the UE's session | 23% | Fetched ahead. Side by side, the benchmark's noise hid the gain. |

`BenchmarkCalls` with 2,500 calls, before and after the intervals alone, in turn: the loop took 218 and 166 µs for mixed calls, 164 and 151 for pausing ones, and 116 and 108 for late ones. The stream had 2,389 and 2,195 bytes, 1,605 and 1,418, and 1,705 and 1,421.

## Shedding

Most drops of a late edge were not for want of time.

- [4300](bug-4300-an-ack-keeps-a-pauses-frame-out.md): an Ack kept a pause's only frame out.
- [4301](bug-4301-calls-ended-for-a-storms-sake.md): a target ended half of the calls that its source had carried.
- After those, the first storm of `standard-storm` with 60% stolen dropped 64 calls on 16 processors, and all were between two UEs. Their silences were mostly 305 to 332 ms: 100 of thinning, and two waits at the edge. They now keep a frame in 40 ms. The same seed then dropped none, in one run that had other changes too.

**Not built:** thinning less for calls that pause. The last 80 ms of a spurt can be shed before a pause of 160, which leaves 60 for lateness. With 773,000 frames shed, phones saw about 100 such silences, beside 2,430 drops that came after the lanes. To keep each call's newest shed frame would cost a copy and a timer.

## Are the bills still right?

A model tester once saw 89 wrong bills, up to 16 frames either way, in pausing calls between UEs at a pair that stalled. Its record was not kept. Longer intervals were a suspect, and **the cause was not found.**

- Five runs of that case on two or three processors did not repeat it. Four were exact. One left 228 bills a frame short, on average, which is what a takeover may cost.
- `TestSuccessorsBillPausingCallsBetweenUEsExactlyThoughTheirEdgeIsLate` is exact through 60 takeovers. Through 1,500 it left one frame of 190,000 unbilled, and the same with no intervals at all. That frame was not traced.

## All of it together

`standard-disaster` with 10,000 UEs and `run_for=15s`, in turn on 32 quiet processors: 3780e1fa, and the same with these changes taken out. It lacks the last, for calls between UEs.

| seed | edges' processor-seconds: without; with | gap's p99.9, ms | calls dropped |
|---|---|---|---|
| 43101, whose first run lost 41 s to its host | 70.0; 65.9 | 123; 53 | 4; 0 |
| 43102 | 67.8; 64.6 | 57; 59 | 0; 0 |
| 43103 | 78.4; 52.5 | 62; 54 | 0; 0 |

So an edge that keeps up takes about 8% less, by the medians. **Those 10,000 calls are carried without these changes too,** by the loop's own.

## What stands in the way

- **In a storm a robbed edge still stores about 6 to 10 books for each of its calls** in `standard-storm`, where idle UEs' data and moves are among them. It sheds 30% of all frames there.
- **A thinned call costs half to two thirds of a whole one,** with a fifth of its frames. A quarter of that is its two reports a second, which bound what a death leaves unbilled.
- **A frame touches about 30 cache lines,** by their sizes, and waits for them for 30% of its time in the lanes. No other line of the profile has 2%. A tighter layout would save about five lines.
- **Dialling is no longer dear in the lanes.** In its second, 6,000 calls took 2.7 processors at the edges, and 2.1 afterwards. With several routes and no default one, as in the lab, each call also holds its first frames while it asks for its gateway.
