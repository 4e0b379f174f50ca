# Lanes: several processors behind one turn

**The problem.** One loop carried all of an edge's packets and procedures. In `standard-storm` the tail of the gap was that loop's backlog, and in `quick-storm` it dropped 258 calls and stranded 13,878 UEs.

## The shape

The plan had one free-running loop for each lane, each with a mirror stream of its own, and a front between them and SCTP.

| option | verdict |
|---|---|
| Free-running lanes | Only reasoned. Each NGAP message would cross two gates, and be a record on both sides meanwhile. Each lane would pay a turn's dozen system calls and the gate's four datagrams. As separate processes, four lanes had taken 35% more time. |
| A pipeline inside one Edge | It helps packets and no procedure. |
| **One turn, in which the lanes fork and join** | Chosen. There is one commit, one stream and one gate, so `spec/takeover.pml` stands as it is. Only the commit over nine memories is new (`spec/lanes.pml`). The lanes' output is merged in a fixed order, so the simulation plays the same code. |

Its price is a serial part: one thread reads the sockets, decodes NGAP and runs the mesh. And the slowest lane holds up the step.

| question | option | verdict |
|---|---|---|
| How many | Slots, dealt to as many lanes as there are processors | A successor with fewer would have to merge channels, journals and serials. |
| | **Always eight, on any number of threads** | Chosen. A lane with no input is not run. |
| Which lane | By the session's ID | It is known only after the UE has begun to register. |
| | **That of its registration, for life** | Chosen. Lane *i* then speaks only with lane *i*, and the channels between edges needed no change. Three bits of a 5G-TMSI outlast a renaming. |
| | The lane in the NGAP ID too | It would leave one busy lane 2^19 serials. The front has a table. |
| The radio | A port for each lane | Eight times the datagrams at a light load, at the nodes too. |
| | **The front splits and rebundles records** | Chosen. A record's tag covers only the head that its datagrams share. |
| Echo rounds | Each lane asks | 400 requests a second, and eight trials that each take the others for a limit. |
| | **The front asks, and lanes copy its rounds** | Chosen. |
| The budget of calls | Each lane's own | Tried first. Five stories failed: a lane with one call can end none, and one with only senior calls would end those. The front now judges for all. |

## What it gains

In turn on 32 processors, with one run of each seed:

| | one loop | lanes |
|---|---|---|
| `standard-storm`, gap p50, ms | 41, 30 | 32, 25 |
| Its p99.9 | 152, 111 | 68, 66 |
| Frames lost | 7,466, 211 | 52, 50 |
| Edges' processor-seconds | 101, 90 | 115, 106 |
| `quick-storm`: drops, stranded, seconds | 258, 13,878, 11.8 | 0, 941, 5.9 |

The first run of one loop was on a noisier host. With lanes the lab also gives an edge nine threads, where it gave four.

**Wrong guess: that lanes which mostly run on one thread would cost nothing.** They cost 14 to 18%. Half of their work went to steps that were long enough to share.

In `BenchmarkCalls` with 2,500 calls on one thread, a call-second takes 148 µs in one lane and 164 in eight.

## What still fails

[A later trace](a-quick-storm.md) found that `quick-storm` mostly waited for the link between its edges.

The loop's own time in `quick-storm`, in per cent, from one run:

| | waits | reads the core | reads N3 | carries | signals | commits |
|---|---|---|---|---|---|---|
| The source, with 2,750 calls, before the storm | 7 | 6 | 23 | 34 | 19 | 7 |
| The same, if gNBs batch | 19 | 6 | 3 | 39 | 22 | 8 |
| The target, in the storm | 2 | 11 | 36 | 11 | 26 | 10 |

A read includes any step that its packets set off. The storm took 6.2 s, and 4.0 with gNBs that batch, where 2.5 is the bound. With 250 calls, the same 25,000 UEs moved in 2.8 s on four processors. So it is the calls that crowd the moves out.

`standard-disaster` collapses as its calls begin. The loop spends 78% of its time on the core's datagrams, and is 2 s behind.

**Sharing a step gains too little:** about 1.3 times in `quick-storm`, by its profile. In the benchmark with 25,000 calls, four threads took 187 µs to 118. The serial part is 18% of that benchmark at 2,500 calls, which would allow 71. The rest is not traced.

| guess | outcome |
|---|---|
| Helpers wake late, and lanes change caches | [Helpers that linger, and keep their lanes](paths/helpers-that-linger.patch), gave 117 µs against 118. That benchmark's steps are long, so it cannot show a gain in short ones. It was not timed in a storm. |
| The front's table of sessions misses the cache, and the commit trims nine logs | Not tried. The first could prefetch, and lanes could trim their own. |
| One thread reads N3 | Not tried. A socket for each lane, steered by the TEID, would make that part of the step. |

The fixed cost of a turn is as it was: the gate's four datagrams, and its wake-ups.
