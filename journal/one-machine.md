# Tidewater on one machine

**Problem.** The first run of `tidewater` collapsed as its calls started: 98% of frames were lost. A quarter of it (ten planes, 250,000 phones) was profiled
instead. Machines differ, so each comparison is a single run and rough.

| step | evidence | effect |
|---|---|---|
| Fewer, larger shards, and one anchor for each footprint | With 99 anchor nodes a datagram held 1.2 frames | 138 nodes and about 10 frames a datagram |
| Prefetch each turn's sessions; routes in an array; huge pages | Maps, sessions and keys missed the cache on every frame | 195 to 116 CPU seconds in the quarter's profiles |
| Lengthen the turn when wake-ups are late (87b4b14) | A turn costs 20–35 µs | **Worse**: gap p99.9 632 to 6,832 ms in four runs with it, 93 and 357 ms in two without. Removed. |
| A fixed 3 ms wait on crowded machines | The quarter on 8 cores, at 1, 2, 3 and 4 ms | Gap p99.9 169, 99, 29 and 85 ms |
| Stage no faster than the window needs; less garbage | A sixth of a plane's time went to growing the heap | Not measured alone |
| Map the heap ahead, in the background | A first touch of a huge page took 6 ms, and 150 ms under contention | Not measured alone |
| No flood of searches from a late node; no probes at a carrier that is heard | Searches were 16% of the planes' time in a collapse | Less waste, the same collapse |
| Group datagrams by receiver before segmenting | A third of the time was system calls | 36 to 27 CPU seconds in `bench/frames` |
| Calls move first, and the rest over 70% of the window | The storm doubled the load | Not measured alone |

**That left a miss.** At 70% of the size, with no storm, the processes used 14 cores, so the whole needs about 20 before its storm adds 10 or more. Yet a quarter of it
fits a quarter of the cores. The cost of a frame rises with the number of processes that share the machine, and why was not found. Past the limit, heartbeats are late, leaders
change, leases lapse and phones resume, all of which is more work. [Shedding](shedding.md) now breaks that loop.

**What the changes broke.**

- With calls first, a fault at 30% or 50% of a move no longer meets a call's handover. `isolation` failed its own bound that a call must drop, and now cuts at 5%.
  `bad-day` was also run with every trigger at 5%: no call dropped.
- Sparing a busy carrier its probes let a phone leave without ever having probed, if its source fell quiet at the end of the storm. That failed `one-storm`
  once in about 20 runs, on the bound for interruptions. The time to give up now counts from the first probe.

## Sharing 32 processors among 158 processes

These runs are of `tidewater` cut to 28 s and a million subscribers. The host's other tenants moved the results more than most changes did.
[The session table](session-table.md) and [garbage collection](garbage-collection.md) have pages of their own.

| option | node CPU, s | gap p99.9, ms | verdict |
|---|---|---|---|
| Any process on any processor | 398 | 41 | A process that wakes elsewhere finds none of its state in the caches. That was the cost that grew with the number of processes. |
| Each on one processor | 288 | 60 | Cheapest, and waits behind its neighbours |
| Groups of 2 | 321 | 55 | |
| Groups of 4 (ce6faa4) | 324–373 | 19, 21, 24, 38, 40, 55 | With a busy host it dropped 385 and 20,652 calls. |
| Groups of 8 | 350–360 | 22, 31 | Chosen. With a busy host it dropped 381 and 3,631. |
| A wait of 3, 4 and 5 ms, with a busy host | 460–491, 428–442, 435–485 | | 4 ms |
| Scheduler slices of 300 µs in place of 3 ms | | | Chosen. On 24 processors, dropped calls went from 13,838 to none. |
| Twice the crowds; mapping the crowds' memory ahead | | No clear gain | Dropped |
| Padding a nearly full datagram, so that a run has one size | Not measured alone | | Kept. A run crosses the kernel at a third of the cost. |

The tail that was left, 27 to 48 ms, was not at any handover. It was whole crowds falling silent 1.8 to 2.5 s into the window, as the other phones' moves began. I guessed garbage collection, and its
trace showed pauses of about 1 ms. Timing each turn showed a crowd getting a quarter of a processor while it ran. The profile was flat, so the peak was lowered instead:

| option | gap p99.9, ms |
|---|---|
| Calls in the first 15% of the window, the rest by 70% | 41, 27, 47, 48 |
| 10% and 85% (cabfbcb) | 26, 67, 28 |
| The same, with the nodes 2 or 3 steps nicer | 127, 23, 26 |

The two bad runs each had one group of processors short, while other tests may have been running. The second row was chosen. Its price is that the last phones have 1.35 s to try again before they
ask for a surrender, where they had 2.7. Giving the packet loop's thread a priority of its own was not built: Go hands a locked thread's work to another thread at each preemption.

## What bundling saves

The first figure without bundling, 44,000 frames a CPU second, came from turning the wait off at a light load, so it measured wake-ups. Commit 13a31ad keeps the wait and puts
one frame in each datagram: 760,000 to 810,000, against 1,700,000 to 1,900,000 bundled.
