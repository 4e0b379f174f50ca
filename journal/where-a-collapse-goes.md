# Where the time goes when an edge collapses

[The first tables](where-the-time-goes.md) are of runs that pass, and say how they are counted. These are of the cases that fail, at 03e802e8, on 32 AMD EPYC processors. Each is one run, with `--timesheet --profile`. This host was about a third slower than a quiet one: `standard-storm` with no thief took 130 s at its edges, dropped no call, and had 16 s stolen.

## Before the work on late edges

**The machine is not the limit.** In every phase 29% or more of it is idle, and all edges together use four processors of 32. No machine is late either. Every call waits for one edge, whose loop never sleeps while it keeps two processors busy. So the work must be spread wider, and there must be less of it when the edge is late.

With 10,000 UEs the source edge collapsed as the calls were dialled, before any move. With 7,500 the target did, as they arrived. With 60% stolen, the edges spent more time in the kernel than outside it.

### `standard-disaster` with 7,500 UEs

The host stole 30 s, and no promise broke. standard-disaster.yaml, seed 28001. Hosts: 1. Processors: 32. Verdict: fail. Calls dropped: 3020 of 7425. Gap: 47.7 ms, and 505.3 at its p99.9. Longest storm: 4.2 s.
Processor-seconds in 18 s: edges 53, for a floor of 5.0; nodes 111, for a floor of 15.1; the lab 59.

|  | attach | staging 1 | N2 handovers 1 | bills |
|---|---|---|---|---|
| Begins at, s | -3.9 | -1.0 | 4.0 | 18.0 |
| Units | 7500 | 22500 | 7500 |  |
| **Limit,** s | 0.06 | 0.06 | 0.06 | 0.06 |
| Units done: half/90%/all, s | 0.9/1.4/1.5 | 1.3/1.7/2.1 | 1.9/3.5/4.2 |  |
| **Machines done:** half/90%/last, s | 1.5/1.5/1.5 of 16 | 2.1/2.1/2.1 of 9 | 4.1/4.2/4.2 of 18 | 6.9/13.9/13.9 of 18 |
| One request: typical/slowest 1%, ms | 799/1343 |  | 63/208 |  |
| Hosts of phones, %: computing/kernel/disk/stolen/idle | 22/15/4/10/49 | 22/10/0/1/67 | 33/15/1/3/48 | 6/3/0/2/89 |
| Edges, processors: computing/kernel/disk/queued | 1.5/0.8/0.0/0.1 | 2.0/0.5/0.0/0.0 | 3.3/1.0/0.0/0.1 | 0.3/0.1/0.0/0.0 |
| Nodes, likewise | 4.5/3.3/1.8/0.8 | 3.8/2.2/0.1/0.1 | 5.1/2.8/0.6/0.5 | 1.7/1.0/0.1/0.1 |
| The lab and its gateways, likewise | 2.1/1.3/0.0/0.2 | 1.9/1.3/0.0/0.0 | 3.2/1.6/0.0/0.2 | 0.4/0.2/0.0/0.0 |
| Busiest edge, %: processor/its top thread/asleep | 188/52/14 | 211/66/11 | 216/56/0 | 20/10/85 |
| Busiest node, likewise | 59/20/67 | 28/19/65 | 38/23/48 | 17/7/82 |
| **The last,** and why | no tail: 21% stolen | no tail: waiting | no tail: kill | plane-2.1.1: waiting |

| 7500 handovers of calls, ms | typical | slowest 1% | slowest 0.1% |
|---|---|---|---|
| **Gap:** these steps, less a frame's 20 | 47.8 | 454.6 | 561.8 |
| Downlink: last frame until the UE leaves | 1.2 | 2.2 | 0.0 |
| Retune | 3.8 | 0.8 | 0.0 |
| Retuned until the target commits | 4.3 | 2.0 | 0.0 |
| Downlink: commit until the first frame | 2.1 | 13.9 | 0.0 |
| Uplink: the frames' phase, and a longer path | 1.4 | 0.0 | 0.0 |
| A silence at another time, or an unfinished move | 55.0 | 455.8 | 581.8 |
| Limit: a radio round trip | 8.0 | 8.0 | 8.0 |
| Of the uplink | 45% | 0% | 0% |
| Between two UEs | 2% | 0% | 0% |
| To a ground core | 0% | 0% | 0% |
| As a fault struck | 0% | 0% | 0% |
| Stolen from its host just then | 3% | 8% | 8% |

### With 10,000 UEs

The host stole 98 s, and no promise broke. standard-disaster.yaml, seed 28002. Hosts: 1. Processors: 32. Verdict: fail. Calls dropped: 9712 of 9900. Gap: 1923.1 ms, and 11026.4 at its p99.9. Longest storm: 8.6 s.
Processor-seconds in 18 s: edges 60, for a floor of 8.7; nodes 131, for a floor of 24.9; the lab 78.

|  | attach | staging 1 | N2 handovers 1 | bills |
|---|---|---|---|---|
| Begins at, s | -5.3 | -1.0 | 4.0 | 18.0 |
| Units | 10000 | 30000 | 10000 |  |
| **Limit,** s | 0.06 | 0.06 | 0.06 | 0.06 |
| Units done: half/90%/all, s | 0.8/1.3/1.5 | 1.4/1.8/2.0 | 3.9/7.8/8.6 |  |
| **Machines done:** half/90%/last, s | 1.5/1.5/1.5 of 18 | 2.0/2.0/2.0 of 9 | 8.6/8.6/8.6 of 20 | 12.7/14.1/15.2 of 36 |
| One request: typical/slowest 1%, ms | 729/1372 |  | 173/726 |  |
| Hosts of phones, %: computing/kernel/disk/stolen/idle | 25/15/4/13/42 | 26/13/0/5/55 | 36/18/1/16/29 | 6/4/0/3/87 |
| Edges, processors: computing/kernel/disk/queued | 1.8/0.6/0.0/0.2 | 2.4/0.6/0.0/0.0 | 3.2/1.0/0.0/0.9 | 0.3/0.1/0.0/0.0 |
| Nodes, likewise | 4.7/3.3/3.5/1.5 | 4.3/2.3/0.4/0.4 | 5.4/3.2/1.1/3.7 | 1.7/1.1/0.1/0.1 |
| The lab and its gateways, likewise | 2.5/1.3/0.0/0.5 | 2.4/1.5/0.0/0.1 | 3.4/2.0/0.0/1.5 | 0.5/0.3/0.0/0.0 |
| Busiest edge, %: processor/its top thread/asleep | 198/58/0 | 254/56/0 | 208/50/0 | 21/10/85 |
| Busiest node, likewise | 60/19/44 | 30/22/50 | 40/24/56 | 17/7/86 |
| **The last,** and why | no tail: 25% stolen | no tail: waiting | no tail: kill, 23% stolen | plane-2.1.1: 21% stolen |

| 10000 handovers of calls, ms | typical | slowest 1% | slowest 0.1% |
|---|---|---|---|
| **Gap:** these steps, less a frame's 20 | 1894.7 | 10738.7 | 11170.4 |
| Downlink: last frame until the UE leaves | 580.0 | 2168.8 | 6228.7 |
| Retune | 17.1 | 5.0 | 12.0 |
| Retuned until the target commits | 133.0 | 129.8 | 287.2 |
| Downlink: commit until the first frame | 338.2 | 196.9 | 221.5 |
| Uplink: the frames' phase, and a longer path | 520.3 | 197.4 | 0.0 |
| A silence at another time, or an unfinished move | 326.2 | 8060.9 | 4440.9 |
| Limit: a radio round trip | 8.0 | 8.0 | 8.0 |
| Of the uplink | 25% | 24% | 10% |
| Between two UEs | 3% | 8% | 0% |
| To a ground core | 0% | 0% | 0% |
| As a fault struck | 0% | 100% | 100% |
| Stolen from its host just then | 20% | 14% | 14% |

### `standard-storm` under `bench/thief.py --share 0.6 --pause 10-40`

The host stole 83 s, and no promise broke. standard-storm.yaml, seed 28003. Hosts: 1. Processors: 32. Verdict: fail. Calls dropped: 2546 of 2625. Gap: 920.6 ms, and 22151.2 at its p99.9. Longest storm: 12.4 s.
Processor-seconds in 34 s: edges 154, for a floor of 21.1; nodes 123, for a floor of 35.1; the lab 66.

|  | attach | staging 1 | N2 handovers 1 | idle moves 1 | paging 1 | staging 2 | N2 handovers 2 | idle moves 2 | paging 2 | bills |
|---|---|---|---|---|---|---|---|---|---|---|
| Begins at, s | -21.2 | -1.0 | 4.0 | 4.0 | 14.0 | 4.0 | 19.0 | 19.0 | 29.0 | 34.0 |
| Units | 24750 | 75000 | 6334 | 18416 | 19070 | 74928 | 12886 | 11864 | 18864 |  |
| **Limit,** s | 0.06 | 0.06 | 0.06 | 0.06 | 0.06 | 0.06 | 0.06 | 0.06 | 0.06 | 0.06 |
| Units done: half/90%/all, s | 5.2/11.0/14.8 | 1.4/1.8/2.1 | 3.6/6.5/10.6 | 9.4/10.8/12.4 | 4.7/11.5/15.1 | 9.0/11.0/12.6 | 3.5/6.6/9.4 | 7.4/9.1/10.6 | 4.2/5.9/6.4 |  |
| **Machines done:** half/90%/last, s | 14.8/14.8/14.8 of 7 | 2.0/2.1/2.1 of 3 | 10.6/10.6/10.6 of 9 | 12.4/12.4/12.4 of 9 | 13.1/15.1/15.1 of 8 | 12.2/12.6/12.6 of 6 | 9.4/9.4/9.4 of 14 | 10.4/10.6/10.6 of 14 | 6.4/6.4/6.4 of 6 | 16.8/17.1/17.1 of 18 |
| One request: typical/slowest 1%, ms | 1604/4964 |  | 355/1100 | 123/275 | 2085/7234 |  | 330/947 | 78/169 | 1608/4063 |  |
| Hosts of phones, %: computing/kernel/disk/stolen/idle | 9/12/1/5/73 | 17/16/0/8/59 | 18/16/1/6/59 | 18/15/1/5/61 | 20/13/0/2/65 | 18/15/1/5/61 | 22/13/1/2/63 | 22/13/1/2/64 | 17/11/0/1/71 | 5/8/0/1/86 |
| Edges, processors: computing/kernel/disk/queued | 0.6/2.3/0.0/0.0 | 1.5/3.1/0.0/0.2 | 1.7/3.1/0.0/0.3 | 1.6/3.0/0.0/0.3 | 2.0/2.5/0.1/0.2 | 1.6/3.0/0.0/0.3 | 2.4/2.4/0.1/0.2 | 2.3/2.4/0.1/0.2 | 1.8/2.1/0.0/0.1 | 0.3/1.8/0.0/0.0 |
| Nodes, likewise | 1.9/1.3/0.7/0.1 | 2.3/1.2/0.5/0.2 | 2.5/1.3/0.2/0.2 | 2.4/1.2/0.2/0.2 | 2.5/1.2/0.2/0.1 | 2.4/1.2/0.2/0.2 | 2.9/1.4/0.1/0.1 | 2.8/1.4/0.1/0.1 | 2.0/1.0/0.1/0.1 | 1.1/0.5/0.0/0.0 |
| The lab and its gateways, likewise | 0.7/0.4/0.0/0.0 | 1.6/0.4/0.0/0.1 | 1.6/0.5/0.0/0.1 | 1.5/0.4/0.0/0.1 | 1.8/0.5/0.0/0.1 | 1.5/0.4/0.0/0.1 | 2.0/0.5/0.0/0.1 | 1.9/0.5/0.0/0.1 | 1.7/0.4/0.0/0.0 | 0.3/0.2/0.0/0.0 |
| Busiest edge, %: processor/its top thread/asleep | 106/21/60 | 204/26/77 | 172/25/50 | 172/26/50 | 140/23/58 | 171/26/50 | 163/25/62 | 160/25/63 | 161/27/41 | 54/7/83 |
| Busiest node, likewise | 35/12/67 | 41/25/43 | 41/25/62 | 39/24/62 | 32/14/70 | 39/24/61 | 40/17/63 | 38/17/65 | 34/19/63 | 18/7/83 |
| **The last,** and why | no tail: 18% stolen | no tail: 21% stolen | no tail: waiting | no tail: waiting | crowd-2: waiting | no tail: waiting | no tail: cut | no tail: cut | no tail: waiting | no tail: waiting |

| 5436 handovers of calls, ms | typical | slowest 1% | slowest 0.1% |
|---|---|---|---|
| **Gap:** these steps, less a frame's 20 | 918.0 | 12963.7 | 22173.1 |
| Downlink: last frame until the UE leaves | 346.5 | 9240.3 | 9098.0 |
| Retune | 19.4 | 19.3 | 20.3 |
| Retuned until the target commits | 233.0 | 464.3 | 285.8 |
| Downlink: commit until the first frame | 281.6 | 1409.2 | 9126.9 |
| Uplink: the frames' phase, and a longer path | 33.9 | 1430.5 | 3662.0 |
| A silence at another time, or an unfinished move | 23.6 | 420.0 | 0.0 |
| Limit: a radio round trip | 8.0 | 8.0 | 8.0 |
| Of the uplink | 7% | 11% | 17% |
| Between two UEs | 10% | 15% | 33% |
| To a ground core | 0% | 33% | 0% |
| As a fault struck | 1% | 100% | 100% |
| Stolen from its host just then | 17% | 14% | 14% |

## After it

These are of 0d923b39 on 32 quiet processors, with seed 28203 and nothing stolen by the host. [The comparison](the-quicker-edge-in-turn.md) has the other runs. The limit of each phase is still one round trip, 0.06 s.

| | 10,000 UEs: N2 handovers | A share of 0.6: N2 handovers 1 | idle moves 1 | paging 1 |
|---|---|---|---|---|
| Calls dropped; UEs stranded, in the run | 0; 0 | 0; 69 | | |
| Processor-seconds in the run, and their floor: edges; nodes | 52 for 5.2; 86 for 12.7 | 110 for 10.8; 84 for 18.9 | | |
| Units done: half/90%/all, s | 1.8/3.0/3.5 | 2.6/4.0/7.5 | 5.8/7.3/7.6 | 3.1/5.2/9.6 |
| **Machines done:** half/90%/last, s | 3.4/3.5/3.5 of 20 | 7.5/7.5/7.5 of 9 | 7.6/7.6/7.6 of 9 | 8.6/9.6/9.6 of 8 |
| The host, %: computing/kernel/disk/stolen/idle | 39/18/0/0/42 | 14/9/0/0/77 | 14/9/0/0/77 | 15/9/0/0/76 |
| Edges, processors: computing/kernel/disk/queued | 4.1/1.4/0.0/1.1 | 1.8/1.5/0.0/1.7 | 1.8/1.5/0.0/1.7 | 2.0/1.6/0.0/1.8 |
| Busiest edge, %: processor/its top thread/asleep | 291/61/0 | 177/23/43 | 177/23/43 | 213/25/65 |
| **The last,** and why | no tail: kill | no tail: waiting | no tail: waiting | crowd-2: waiting |

Handovers and idle moves now keep their schedules. Under the thief, paging is what is late: its last tenth takes over 4 s more. Edges still take ten times their floor.

## After it, on a crowded host

These two are of the same build, with the first seeds, on the same host as before. **It was then stealing far more, and both still collapsed.** So did 15,000 UEs, with 1,209 s stolen. No promise broke.

They show what the gains rest on. An edge now uses five or six processors when it is late, where it used two. A host that has none to give takes that away, and may charge for helpers that linger. That was not measured apart. With the thief, this host again shows much time in the kernel, even at rest, which is not traced.

### 10,000 UEs, with 878 s stolen

standard-disaster.yaml, seed 28002. Hosts: 1. Processors: 32. Verdict: fail. Calls dropped: 9900 of 9900. Gap: 3915.8 ms, and 40632.3 at its p99.9. Longest storm: 15.0 s.
Processor-seconds in 18 s: edges 83, for a floor of 23.1; nodes 135, for a floor of 63.2; the lab 72.

|  | attach | staging 1 | N2 handovers 1 | paging 1 | bills |
|---|---|---|---|---|---|
| Begins at, s | -35.5 | -1.0 | 4.0 | 14.0 | 18.0 |
| Units | 10000 | 30000 | 10000 | 129 |  |
| **Limit,** s | 0.06 | 0.06 | 0.06 | 0.06 | 0.06 |
| Units done: half/90%/all, s | 2.0/3.0/3.2 | 1.5/1.9/2.2 | 6.5/11.9/15.0 | 6.7/6.9/9.6 |  |
| **Machines done:** half/90%/last, s | 3.2/3.2/3.2 of 18 | 2.1/2.2/2.2 of 9 | 14.8/15.0/15.0 of 20 | 7.4/9.6/9.6 of 9 | 19.8/48.9/49.0 of 36 |
| One request: typical/slowest 1%, ms | 1915/2994 |  | 305/2302 | 6103/6144 |  |
| Hosts of phones, %: computing/kernel/disk/stolen/idle | 16/21/3/47/13 | 33/22/1/27/17 | 26/21/1/42/11 | 14/15/1/42/28 | 6/6/0/11/76 |
| Edges, processors: computing/kernel/disk/queued | 1.1/1.0/0.0/1.9 | 3.5/2.5/0.0/1.4 | 2.4/1.7/0.0/5.4 | 1.0/0.8/0.0/1.6 | 0.2/0.2/0.0/0.0 |
| Nodes, likewise | 3.1/4.9/5.3/13.3 | 4.2/3.0/0.0/7.3 | 3.9/3.6/1.7/17.6 | 2.5/3.2/0.9/7.5 | 1.7/1.6/0.1/0.2 |
| The lab and its gateways, likewise | 1.3/1.2/0.0/2.8 | 3.3/1.7/0.0/3.0 | 2.3/1.6/0.0/6.1 | 1.1/1.1/0.0/2.1 | 0.5/0.4/0.0/0.1 |
| Busiest edge, %: processor/its top thread/asleep | 117/24/24 | 557/67/0 | 210/33/2 | 134/26/24 | 19/8/71 |
| Busiest node, likewise | 53/14/8 | 34/23/59 | 33/16/32 | 25/11/59 | 19/8/78 |
| **The last,** and why | no tail: 55% stolen, 84% busy | no tail: 32% stolen, 82% busy | no tail: kill, 47% stolen, 88% busy | edge-plane-2.0.0: 59% stolen | plane-2.0.0: 48% stolen |

| 10000 handovers of calls, ms | typical | slowest 1% | slowest 0.1% |
|---|---|---|---|
| **Gap:** these steps, less a frame's 20 | 3571.1 | 26690.1 | 43884.3 |
| Downlink: last frame until the UE leaves | 248.4 | 13227.5 | 12126.6 |
| Retune | 3.2 | 15.8 | 11.1 |
| Retuned until the target commits | 48.8 | 531.8 | 396.9 |
| Downlink: commit until the first frame | 141.7 | 1833.2 | 736.2 |
| Uplink: the frames' phase, and a longer path | 26.8 | 2355.9 | 9390.6 |
| A silence at another time, or an unfinished move | 3122.1 | 8745.8 | 21242.9 |
| Limit: a radio round trip | 8.0 | 8.0 | 8.0 |
| Of the uplink | 46% | 9% | 20% |
| Between two UEs | 2% | 6% | 0% |
| To a ground core | 0% | 0% | 0% |
| As a fault struck | 20% | 74% | 100% |
| Stolen from its host just then | 46% | 46% | 49% |

### A share of 0.6, with 211 s stolen besides

standard-storm.yaml, seed 28003. Hosts: 1. Processors: 32. Verdict: fail. Calls dropped: 2110 of 2625. Gap: 130.0 ms, and 495.1 at its p99.9. Longest storm: 17.1 s.
Processor-seconds in 34 s: edges 220, for a floor of 24.5; nodes 139, for a floor of 40.4; the lab 72.

|  | attach | staging 1 | N2 handovers 1 | idle moves 1 | paging 1 | staging 2 | N2 handovers 2 | idle moves 2 | paging 2 | bills |
|---|---|---|---|---|---|---|---|---|---|---|
| Begins at, s | -10.4 | -1.0 | 4.0 | 4.0 | 14.0 | 4.0 | 19.0 | 19.0 | 29.0 | 34.0 |
| Units | 24750 | 75000 | 6448 | 18302 | 18556 | 74988 | 6667 | 18083 | 15608 |  |
| **Limit,** s | 0.06 | 0.06 | 0.06 | 0.06 | 0.06 | 0.06 | 0.06 | 0.06 | 0.06 | 0.06 |
| Units done: half/90%/all, s | 4.1/7.3/8.1 | 1.4/1.8/2.2 | 2.8/4.7/8.5 | 6.8/8.7/9.1 | 11.6/17.8/23.5 | 7.1/9.0/9.8 | 3.7/8.0/10.4 | 12.2/15.6/17.1 | 4.1/6.8/8.5 |  |
| **Machines done:** half/90%/last, s | 8.1/8.1/8.1 of 7 | 2.2/2.2/2.2 of 3 | 8.5/8.5/8.5 of 9 | 9.1/9.1/9.1 of 9 | 21.7/23.5/23.5 of 8 | 9.8/9.8/9.8 of 6 | 10.4/10.4/10.4 of 14 | 17.1/17.1/17.1 of 14 | 3.7/8.5/8.5 of 8 | 12.9/15.1/15.2 of 18 |
| One request: typical/slowest 1%, ms | 1278/1704 |  | 167/734 | 58/121 | 799/9716 |  | 195/1264 | 94/269 | 1948/5595 |  |
| Hosts of phones, %: computing/kernel/disk/stolen/idle | 12/12/1/2/74 | 18/14/0/1/66 | 23/19/1/7/51 | 22/19/1/7/52 | 20/21/1/15/44 | 22/18/1/6/53 | 22/23/1/22/33 | 21/22/1/16/40 | 19/20/1/8/52 | 6/20/0/14/60 |
| Edges, processors: computing/kernel/disk/queued | 0.9/2.1/0.0/0.1 | 1.9/3.0/0.0/0.1 | 2.5/4.0/0.0/0.6 | 2.5/4.0/0.0/0.6 | 2.1/4.4/0.0/1.7 | 2.5/4.0/0.0/0.5 | 2.3/4.5/0.0/2.8 | 2.4/4.4/0.0/2.1 | 2.2/4.3/0.0/0.8 | 0.4/4.6/0.0/0.7 |
| Nodes, likewise | 2.2/1.5/0.7/0.1 | 2.2/1.1/0.1/0.1 | 2.9/1.4/0.5/0.4 | 2.9/1.3/0.5/0.4 | 2.5/1.5/0.5/1.0 | 2.8/1.3/0.4/0.3 | 2.8/1.9/0.7/1.6 | 2.8/1.7/0.6/1.2 | 2.5/1.3/0.3/0.4 | 1.3/0.9/0.1/0.3 |
| The lab and its gateways, likewise | 1.1/0.5/0.0/0.0 | 1.7/0.3/0.0/0.0 | 1.9/0.5/0.0/0.2 | 1.9/0.5/0.0/0.1 | 1.6/0.6/0.0/0.4 | 1.9/0.5/0.0/0.1 | 1.8/0.7/0.0/0.6 | 1.7/0.6/0.0/0.4 | 1.4/0.5/0.0/0.2 | 0.4/0.3/0.0/0.1 |
| Busiest edge, %: processor/its top thread/asleep | 158/27/61 | 342/35/100 | 297/31/69 | 300/31/69 | 211/24/45 | 304/32/66 | 212/25/42 | 258/29/42 | 295/32/42 | 131/12/65 |
| Busiest node, likewise | 40/14/52 | 39/28/50 | 49/28/55 | 49/29/56 | 35/19/51 | 49/29/54 | 41/17/48 | 37/16/55 | 35/18/72 | 23/9/84 |
| **The last,** and why | no tail: waiting | no tail: waiting | no tail: waiting | no tail: waiting | no tail: 27% stolen | no tail: waiting | no tail: cut, 33% stolen | no tail: cut, 28% stolen | edge-plane-3.0.0: 18% stolen, 5.2 times the work | plane-3.0.0: 34% stolen |

| 5436 handovers of calls, ms | typical | slowest 1% | slowest 0.1% |
|---|---|---|---|
| **Gap:** these steps, less a frame's 20 | 130.2 | 360.4 | 497.9 |
| Downlink: last frame until the UE leaves | 1.7 | 6.4 | 17.3 |
| Retune | 5.2 | 17.7 | 10.0 |
| Retuned until the target commits | 25.7 | 133.3 | 100.3 |
| Downlink: commit until the first frame | 6.3 | 150.8 | 131.4 |
| Uplink: the frames' phase, and a longer path | 0.3 | 7.8 | 0.0 |
| A silence at another time, or an unfinished move | 111.0 | 64.4 | 259.0 |
| Limit: a radio round trip | 8.0 | 8.0 | 8.0 |
| Of the uplink | 61% | 16% | 50% |
| Between two UEs | 6% | 33% | 100% |
| To a ground core | 6% | 64% | 50% |
| As a fault struck | 23% | 0% | 0% |
| Stolen from its host just then | 22% | 21% | 23% |
