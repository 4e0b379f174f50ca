# Tidewater on one machine: what helped, and why it still fails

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

**Still a miss.** At 70% of the size, with no storm, the processes used 14 cores, so the whole needs about 20 before its storm adds 10 or more. Yet a quarter of it
fits a quarter of the cores. The cost of a frame rises with the number of processes that share the machine, and why was not found. Past the limit, heartbeats are late, leaders
change, leases lapse and phones resume, all of which is more work. Nothing sheds voice to break that loop. That is the next thing to build.

**What the changes broke.**

- With calls first, a fault at 30% or 50% of a move no longer meets a call's handover. `isolation` failed its own bound that a call must drop, and now cuts at 5%.
  `bad-day` was also run with every trigger at 5%: no call dropped.
- Sparing a busy carrier its probes let a phone leave without ever having probed, if its source fell quiet at the end of the storm. That failed `one-storm`
  once in about 20 runs, on the bound for interruptions. The time to give up now counts from the first probe.
