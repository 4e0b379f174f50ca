# What a frame causes at an edge

**The problem.** Edges took about 90 processor-seconds in `standard-storm`, for a goal of 26, and one edge could not carry 25,000 calls (2601). **The first is still missed by far.**

Figures are from an Intel machine, beside other load and without PGO, unless they name another. Builds that are compared ran side by side or in turn.

## The count

For one frame of a steady call, as read in the code:

| | up | down | the skeleton that sets the floor |
|---|---|---|---|
| Objects that it follows, one from another | 12: three slots, the connection, the UE, the proxy's UE, the phone, its key, its flows, one flow, and two for the ring of recent frames | About as many | 1 |
| Cache lines, by their sizes | About 27 | About as many, and 6 for the second copy | 4 |
| Copies in the edge's own code, before; now | 7; 5 | 6; 5 | 1 |
| Seals and openings | 2 | 1 | Those of a trunk |
| Bytes for the mirror | 12, if it is prepaid | 24 | None |
| Timers, records and system calls of its own | None | None | None |

Twice a second a call also ends its interval, reports to two replicas, and stores 255 bytes of counters. Every 2.5 s it takes a checkpoint, and sends that to another edge.

A turn wakes the loop, the gate twice and the mirror twice. It costs about 200 µs, mostly in cold caches: with a tenth of the UEs, the storm still took 17 s in about 60,000 turns.

So the steps that one might remove whole were already gone: a frame dirties no record of its own, sets no timer, and crosses the kernel in a run. What could be removed was the part of a turn that only one thread does.

## One edge, many calls

With 25,000 calls on 32 EPYC processors, the edge fell behind at once, and used two processors. Its loop gave 23% of its time to finding each record's lane and copying it there, and its steps ran 2.2 times as fast as on one thread.

| change | gain by itself |
|---|---|
| The front fetches its table of lanes ahead, and relearns it from the last. It claims the lanes' buffers ahead, and passes on their full datagrams whole. | `BenchmarkCalls`, 25,000 calls in eight lanes: the serial part fell from 37 to 26 µs a call-second, and the loop from 177 to 165. That pair also had the next two rows. |
| Counters go to the mirror as varints, and not as differences. A turn sends only a record's last version. | The stream fell from 19 to 15 µs, in the same pair. Its bytes stayed: 2,435 and 2,389. With 2,500 calls, whose last versions the old coder could remember, they are 14% more. |
| A busy log keeps a segment for 4,096 turns, and not 256, so calls' records are replaced before they are copied out. | Not timed apart. Settling and erasing had been 1.6 s of 60. |
| A step is shared by its number of packets, and not by the last step's length. It takes twice as many. A loop whose turns last 3 ms gives a thread 100 µs of work, and not 400. | Only with the rest: see below. |
| A lane keeps its changes as its signalling ends. | Not timed apart. That step had been 6% of a full loop's own thread. |
| The courier sends datagrams from where they lie. | Not timed apart. The copy had been 0.3% of the profile. |
| A mirror notes how much of a late turn has left (3300). It had written the rest of that turn's list again for each piece. | As 14,000 calls began, that had been 0.2 s of the mirror's 0.8, and it grows with the square of the calls. |
| A sender's first line is fetched, which Go reads to see that the pointer is not nil. An Ack needs no allocation. | 138 to 135 µs, which is noise. That one load had been 4% of the loop, and the stall moved on. |

**The price.** A busy log now fills its 4 MB in each lane, which a restarted process replays. The keys of a UE that has left stay there for up to 4,096 turns, which is about 16 s.

All of those together, against the same commit without them. Each pair ran in turn, once, with the scenario `standard-disaster` at that size:

| | without | with |
|---|---|---|
| On 32 EPYC processors, with PGO: 10,000 UEs, through the storm | 9,803 calls dropped, 3.7 million frames lost, and a median gap of 442 ms | 7,301 dropped, 0.28 million lost, and 140 ms |
| 15,000 that only dial and talk | 14,827 dropped, and 6.7 million frames carried | 14,824 dropped, and 16.1 million carried |
| 25,000 likewise | All dropped | No report in 100 s, with two thirds more processor time |
| On twelve processors: 14,000 likewise, with fewer shards | 13,566 dropped | 13,840 dropped |

**So 2601 stays open.** The edge carries more, and still falls behind when all its calls begin within a second, or move within three.

Two earlier runs on those twelve processors, with the changes down to the sharing of steps, carried 7,920 and 13,860 calls and lost no frame. In the second the loop was 69% busy, the gate 32%, and a call-second cost the pair 153 µs. That size is therefore at the brink, and the result depends on the dialling. A third carried 9,900 until their storm, and then dropped 9,176, where 1a09c4aa never had more than 4,009 up. The machine was too small for it.

What is next, by those profiles:

- **These edges had too few lanes.** One is added for each 4,096 UEs, whether they talk or not, so 10,000 calls have four, and 15,000 five. The loop's thread did about a third of their work. We first took that for helpers which wake late.
- **A late turn leaves in many pieces,** each with its own system calls and a word to the mirror. As 14,000 calls began, the gate was twice as busy as afterwards, and its member once went on alone.
- **A call's first frames** cost several times its later ones, and 25,000 begin at once.

## The standard storm

The same two builds, in turn on 32 EPYC processors, with PGO. No promise broke, and every run missed the bounds on the gap.

| seed | edges' processor-seconds: without; with | nodes' | gap's median, ms | its p99.9 | calls dropped |
|---|---|---|---|---|---|
| 7301, where the host withheld over 500 s of each run | 113; 96 | 136; 112 | 99; 22 | 12,173; 67 | 2,146; 2,085 |
| 7302 | 88.3; 82.4 | 95.2; 90.4 | 21.4; 20.0 | 63; 52 | 0; 0 |
| 7303 | 90.2; 86.5 | 96.7; 95.3 | 22.6; 20.8 | 54; 53 | 0; 0 |

So edges take 4 to 7% less. The nodes, which did not change, took 1 to 5% less, so some of that may be the host's.

## A robbed edge

A step waits for any helper that has begun a lane, and a turn that was only robbed also counts as long. So sharing might harm an edge whose processors are taken from it. These are one storm of 12,000 UEs, with `bench/thief.py --share 0.35 --pause 5-40`, for three seeds in turn:

| | gap's median, ms | its p99.9 | frames lost | calls dropped |
|---|---|---|---|---|
| A long turn shares shorter steps. Kept. | 106, 78, 66 | 178, 120, 101 | 60,280, 3, 1 | None |
| It does not | 68, 66, 74 | 142, 128, 127 | 0, 16, 0 | None |
| No helpers | 72, 80, 78 | 123, 176, 293 | 0, 10, 98 | 0, 0, 2 |

Helpers do no harm there, and the first two rows cannot be told apart. The one bad run came straight after seed 7301 above, so the host was probably still withholding time. **The question stays open:** the thief stops a whole process, where a hypervisor stops one processor at a time.

Two runs on processors that other work had filled dropped 85 calls of 2,625, before these changes, and 142 of 1,050, after them. They were for profiles.

## What lost

| tried | outcome |
|---|---|
| [Varints as one word, with no loop](paths/varints-in-one-word.patch). `wire.Int` is the profile's first function, with 4%. | 27% quicker by itself, and 2.44% to 2.35% of `BenchmarkProcedures`. It waits for memory, and not for branches. |
| [Deletions that do not wait for the index](paths/lazy-deletions.patch) | Nothing, in four pairs of `BenchmarkProcedures` |
| A `table.Table` for a turn's pieces, in place of a map | 0.50 s against 0.42 in the storm, in runs that were not in turn. Both are cold. |

Only reasoned:

- **The loop reads while the lanes run.** That would hide a third of the serial part. But the front asks the lanes whose a session is, and shares the mesh with them, so nearly every call of it would have to wait for the step.
- **A mirror that does not wake for word of what has left** would save about 1%.

**Wrong guess: that the records and the mirror had much to give.** They are a sixth of the time, but most of that is procedures' records, and the kernel.

**With two processors in all,** an edge's loop and gate may not both hold theirs, so Go's monitor polls: 5.9 s of 28 in a small storm. With `GOMAXPROCS=8` there, edges took 17 s in place of 23, but the gap's median was 53 ms in place of 23. Nothing was changed.

## What stands in the way

`standard-storm` on twelve processors, by `perf`, with the changes down to the sharing of steps. The edges took 72 s, and the gap was 20.0 and 43.7 ms.

| | s | the floor's part |
|---|---|---|
| Frames, in the lanes | 16 | 4.5 for a skeleton with a seal for each UE |
| Procedures, reports and messages between edges, in the lanes | 17 | |
| The gates, with their sends | 10 | |
| Mirrors | 6 | |
| The front: waiting, reading, steering, the mesh and the commit | 11 | |
| The loop's wait for its helpers | 1 | |
| Keeping, the collector, and the rest | 10 | |

The kernel has 11 s of all that, and no function of Go has 3. **If frames cost nothing in the lanes, the storm would still take 56 s.** So a flat record for each call would gain a sixth, and no design of the packets' way reaches 26. That needs procedures at a third of their cost too, and a mirror that is not woken twice a turn.

No change here was aimed at the gap, whose median fell by about 1.5 ms. A frame waits half a turn and one round trip to the mirror at each edge, which is about 1 ms near a handover.
