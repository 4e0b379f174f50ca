# Where the time goes

**The problem.** Reports gave each kind of process's total time and the gap's quantiles. They did not say whether a storm is slow because machines are busy, because a few are late, or because all wait. Each of those has another cure.

    go build -o bin/ ./cmd/baton ./cmd/roofline
    bin/baton lab run scenarios/standard-storm.yaml --out out --seed N --timesheet; bin/roofline -where out

On many machines `bench/host.py` does both, and puts the table in the first host's digest.

## One machine

`standard-storm`, seed 6912, at f6874468, on 32 AMD EPYC processors. It dropped no call of 2,625. The gap was 23.4 ms, and 56.1 at its p99.9, and the longest storm took 7.3 s.
In 34 s the edges took 99 processor-seconds, for a floor of 11.9; the nodes 103, for a floor of 22.0; and the lab 67. Of three runs this had the longest gaps, and took the most time.

|  | attach | staging 1 | N2 handovers 1 | idle moves 1 | paging 1 | staging 2 | N2 handovers 2 | idle moves 2 | paging 2 | bills |
|---|---|---|---|---|---|---|---|---|---|---|
| Begins at, s | -7.9 | -1.0 | 4.0 | 4.0 | 14.0 | 4.0 | 19.0 | 19.0 | 29.0 | 34.0 |
| Units | 24747 | 75000 | 6447 | 18300 | 19608 | 74976 | 7883 | 16864 | 19672 |  |
| **Limit,** s | 0.07 | 0.06 | 0.06 | 0.06 | 0.06 | 0.06 | 0.06 | 0.06 | 0.06 | 0.06 |
| Units done: half/90%/all, s | 2.1/4.3/5.8 | 1.4/1.8/2.0 | 2.0/3.2/7.0 | 5.5/6.9/7.2 | 2.1/3.9/4.3 | 6.0/8.3/8.7 | 1.6/3.1/7.1 | 5.5/6.9/7.3 | 2.2/3.7/4.1 |  |
| **Machines done:** half/90%/last, s | 5.8/5.8/5.8 of 7 | 2.0/2.0/2.0 of 3 | 7.0/7.0/7.0 of 9 | 7.2/7.2/7.2 of 9 | 4.3/4.3/4.3 of 4 | 8.5/8.7/8.7 of 6 | 6.8/7.1/7.1 of 14 | 7.3/7.3/7.3 of 14 | 4.1/4.1/4.1 of 6 | 5.8/12.5/12.6 of 12 |
| One request: typical/slowest 1%, ms | 593/1972 |  | 42/97 | 19/38 | 114/503 |  | 45/276 | 17/35 | 102/458 |  |
| Hosts of phones, %: computing/kernel/disk/stolen/idle | 12/7/0/0/81 | 11/5/0/0/84 | 19/7/0/0/73 | 19/7/0/0/74 | 15/6/0/0/79 | 18/7/0/0/75 | 21/9/0/1/70 | 21/9/0/1/70 | 17/6/0/0/76 | 3/2/0/0/95 |
| Edges, processors: computing/kernel/disk/queued | 1.1/0.4/0.0/0.6 | 1.5/0.5/0.0/0.7 | 2.7/0.8/0.0/1.2 | 2.7/0.8/0.0/1.2 | 2.3/0.7/0.0/1.0 | 2.5/0.7/0.0/1.1 | 3.0/0.8/0.0/1.4 | 3.0/0.8/0.0/1.4 | 2.4/0.6/0.0/1.0 | 0.2/0.1/0.0/0.1 |
| Nodes, likewise | 1.8/1.4/0.7/2.7 | 1.6/0.8/0.0/1.4 | 2.4/1.1/0.2/2.4 | 2.4/1.1/0.2/2.4 | 1.5/0.8/0.1/1.5 | 2.3/1.1/0.1/2.2 | 2.7/1.4/0.2/2.6 | 2.6/1.4/0.2/2.5 | 1.8/1.0/0.1/1.6 | 0.7/0.4/0.0/0.5 |
| The lab and its gateways, likewise | 1.4/0.5/0.0/0.6 | 1.1/0.5/0.0/0.6 | 1.5/0.7/0.0/0.9 | 1.5/0.7/0.0/0.9 | 1.9/0.6/0.0/0.8 | 1.5/0.7/0.0/0.8 | 1.7/0.7/0.0/0.9 | 1.6/0.7/0.0/0.9 | 2.0/0.6/0.0/0.8 | 0.2/0.2/0.0/0.2 |
| Busiest edge, %: processor/its top thread/asleep | 103/41/35 | 140/39/24 | 194/60/6 | 194/60/6 | 206/60/0 | 183/57/5 | 158/59/3 | 158/58/5 | 186/52/6 | 9/5/95 |
| Busiest node, likewise | 38/14/39 | 32/21/50 | 46/27/51 | 46/27/50 | 36/23/83 | 44/28/49 | 38/16/48 | 37/16/48 | 33/21/64 | 15/5/86 |
| **The last,** and why | no tail: waiting | no tail: waiting | no tail: waiting | no tail: waiting | no tail: waiting | no tail: waiting | no tail: cut | no tail: cut | no tail: waiting | ground-1.0.1: waiting |

| Handovers of calls, ms | typical | slowest 1% | slowest 0.1% |
|---|---|---|---|
| **Gap:** these steps, less a frame's 20 | 23.2 | 51.9 | 60.2 |
| Downlink: last frame until the UE leaves | 4.5 | 6.6 | 5.3 |
| Retune | 17.7 | 19.7 | 16.8 |
| Retuned until the target commits | 7.8 | 24.8 | 19.6 |
| Downlink: commit until the first frame | 6.1 | 10.8 | 8.5 |
| Uplink: the frames' phase, and a longer path | 2.0 | 8.7 | 16.8 |
| A silence at another time, or an unfinished move | 5.2 | 1.4 | 13.2 |
| Limit: a radio round trip | 8.0 | 8.0 | 8.0 |
| Of the uplink | 23% | 35% | 67% |
| Between two UEs | 3% | 20% | 67% |
| To a ground core | 0% | 29% | 17% |
| As a fault struck | 12% | 0% | 0% |
| Stolen from its host just then | 2% | 2% | 2% |

The first table was of 0db2a7e5, before the work that it guided. The seeds differ, and the two were not run in turn:

| three runs | 0db2a7e5 | f6874468 |
|---|---|---|
| Longest storm, s | 8.7 | 7.3 |
| Gap's median, ms | 23, 28, 21 | 22, 23, 22 |
| Gap's p99.9, ms | 58, 64, 51 | 53, 56, 52 |
| An N2 handover under the cut, slowest 1%, ms | 852, 852, 851 | 279, 276, 266 |
| Edges' processor time, s | 103, 106, 96 | 95, 99, 90 |
| Nodes' processor time, s | 99, 102, 93 | 101, 103, 96 |

### What it shows

**Nobody is busy, and no machine is late. They wait for schedules.** The host is at least 70% idle in every phase, and no thread is busy for two thirds of the time. But for the bills, the last machine ends within half a second of the median one.

| phase | what it waits for |
|---|---|
| Attach | The lab keeps up to 2,048 attaches outstanding in each crowd, so a request mostly waits behind others. What limits the rate of 4,200 a second is not traced. No thread is half busy. |
| Staging | Storm 1's takes 2 s. Storm 2's follows storm 1, since a session is staged from the core that serves it. |
| N2 handovers | The gNBs spread them over the window's first 30%. The later ones are UEs that data has woken. |
| Idle moves | The edge spreads them from 35 to 70% of the window, to leave its start to calls. **That alone sets the storm's length.** |
| Paging | The lab spreads its probes over 5 s. |
| Bills | Edges, and then homes, pass usage on by timers. |

So the storm's length is far from the hardware's limit by choice: its bound is the window. What counts is the processor time, and the gap.

**Processor time** is 8 to 9 times its floor at edges, and 5 times at nodes. Three runs of 0db2a7e5 with `--profile` split it:

| seconds in the profile | all | sockets | files | scheduler | collector | the rest |
|---|---|---|---|---|---|---|
| Edges | 97 to 101 | 24 to 25 | 0.3 | 3 | 3 | 66 to 70, of which `records` has 9 and `pair` 9 |
| Nodes | 89 to 91 | 27 to 29 | 2 to 3 | 3 | 3.5 | 53 to 55 |

So nearly all of the kernel's time is sending and receiving. No function outside the kernel has over 4 s of the edges' time. A run with 2,000 UEs takes 22 s at edges and 26 at nodes, so about a fifth is the cost of turns that find little to do.

**The gap** is the retune, the air, and the age of the last frame. Its slowest 1% are not the faults': 20 to 62% are calls between two UEs, which are 5% of all calls, and 29 to 45% go to the ground. Their commit takes two or three times as long.

**What stands in the way** of twice the floor: the sockets alone take twice the edges' whole floor, and the rest is spread too thinly for any one change. On one machine none of that delays a call, since no processor is full.

### After the work on slow edges

At a18cd508, on 12 Intel processors, while other checks used the rest of that machine. So its times cannot be compared with the first table's.

standard-storm.yaml, seed 14303. Hosts: 1. Processors: 12. Verdict: fail. Calls dropped: 0 of 2625. Gap: 19.3 ms, and 50.1 at its p99.9. Longest storm: 7.3 s.
Processor-seconds in 34 s: edges 66, for a floor of 7.8; nodes 77, for a floor of 12.1; the lab 45.

|  | attach | staging 1 | N2 handovers 1 | idle moves 1 | paging 1 | staging 2 | N2 handovers 2 | idle moves 2 | paging 2 | bills |
|---|---|---|---|---|---|---|---|---|---|---|
| Begins at, s | -7.2 | -1.0 | 4.0 | 4.0 | 14.0 | 4.0 | 19.0 | 19.0 | 29.0 | 34.0 |
| Units | 24748 | 75000 | 6458 | 18290 | 19688 | 74958 | 7579 | 17169 | 19675 |  |
| **Limit,** s | 0.07 | 0.06 | 0.06 | 0.06 | 0.06 | 0.06 | 0.06 | 0.06 | 0.06 | 0.06 |
| Units done: half/90%/all, s | 1.9/4.2/5.6 | 1.4/1.8/2.2 | 2.0/3.2/7.1 | 5.5/6.9/7.3 | 2.1/3.7/4.1 | 5.9/8.3/8.9 | 1.7/3.1/7.2 | 5.5/6.9/7.3 | 2.1/3.7/4.1 |  |
| **Machines done:** half/90%/last, s | 5.6/5.6/5.6 of 7 | 2.2/2.2/2.2 of 3 | 7.1/7.1/7.1 of 9 | 7.3/7.3/7.3 of 9 | 4.1/4.1/4.1 of 4 | 8.7/8.9/8.9 of 6 | 7.2/7.2/7.2 of 14 | 7.3/7.3/7.3 of 14 | 4.1/4.1/4.1 of 6 | 6.0/12.6/12.6 of 12 |
| One request: typical/slowest 1%, ms | 525/1968 |  | 38/52 | 15/23 | 81/92 |  | 38/259 | 14/28 | 80/99 |  |
| Hosts of phones, %: computing/kernel/disk/stolen/idle | 30/8/3/0/59 | 27/6/0/0/67 | 37/9/1/0/52 | 37/9/1/0/52 | 31/7/0/0/62 | 35/9/1/0/55 | 39/11/1/0/50 | 38/11/1/0/50 | 33/8/0/0/58 | 8/2/0/0/90 |
| Edges, processors: computing/kernel/disk/queued | 1.0/0.2/0.0/0.1 | 1.4/0.2/0.0/0.0 | 2.0/0.4/0.0/0.2 | 2.0/0.4/0.0/0.2 | 1.7/0.3/0.0/0.1 | 1.8/0.3/0.0/0.1 | 2.1/0.4/0.0/0.2 | 2.1/0.4/0.0/0.2 | 1.7/0.3/0.0/0.1 | 0.2/0.1/0.0/0.0 |
| Nodes, likewise | 1.7/0.6/0.5/0.3 | 1.6/0.4/0.1/0.1 | 2.1/0.6/0.1/0.3 | 2.1/0.6/0.1/0.3 | 1.4/0.4/0.0/0.1 | 2.0/0.5/0.1/0.3 | 2.1/0.7/0.3/0.4 | 2.1/0.7/0.3/0.4 | 1.6/0.5/0.1/0.2 | 0.6/0.2/0.0/0.0 |
| The lab and its gateways, likewise | 1.3/0.2/0.0/0.1 | 1.0/0.2/0.0/0.1 | 1.2/0.4/0.0/0.2 | 1.2/0.4/0.0/0.2 | 1.4/0.3/0.0/0.1 | 1.1/0.3/0.0/0.1 | 1.1/0.4/0.0/0.2 | 1.1/0.4/0.0/0.2 | 1.5/0.3/0.0/0.1 | 0.2/0.1/0.0/0.0 |
| Busiest edge, %: processor/its top thread/asleep | 87/42/40 | 115/39/41 | 128/56/19 | 127/56/18 | 144/59/32 | 123/53/21 | 104/52/22 | 104/52/22 | 123/49/22 | 7/4/93 |
| Busiest node, likewise | 31/16/76 | 29/19/39 | 38/24/68 | 38/24/68 | 30/21/70 | 37/24/61 | 27/12/65 | 27/12/65 | 27/19/76 | 11/4/89 |
| **The last,** and why | no tail: waiting | no tail: waiting | no tail: waiting | no tail: waiting | no tail: waiting | no tail: waiting | no tail: cut | no tail: cut | no tail: waiting | ground-1.0.2: waiting |

| 5442 handovers of calls, ms | typical | slowest 1% | slowest 0.1% |
|---|---|---|---|
| **Gap:** these steps, less a frame's 20 | 19.3 | 41.0 | 54.0 |
| Downlink: last frame until the UE leaves | 4.1 | 9.5 | 14.2 |
| Retune | 19.4 | 15.3 | 16.7 |
| Retuned until the target commits | 6.4 | 10.4 | 18.2 |
| Downlink: commit until the first frame | 7.8 | 6.8 | 7.7 |
| Uplink: the frames' phase, and a longer path | 0.3 | 4.8 | 4.5 |
| A silence at another time, or an unfinished move | 1.2 | 14.2 | 12.8 |
| Limit: a radio round trip | 8.0 | 8.0 | 8.0 |
| Of the uplink | 3% | 36% | 33% |
| Between two UEs | 0% | 64% | 50% |
| To a ground core | 0% | 33% | 67% |
| As a fault struck | 12% | 4% | 0% |
| Stolen from its host just then | 0% | 0% | 0% |

The picture is the same: half of even these processors are idle, and no phase has a tail. Edges take 8.4 times their floor, and nodes 6.3. [What a frame causes](a-frames-steps.md#what-stands-in-the-way) splits the edges' time: if frames were free in the lanes, three quarters of it would remain.

## Many machines

### The pilot

At f67fcc4f.

standard-pilot.yaml, seed 65, hosts: 19, processors: 77. Verdict: fail. Calls dropped: 0 of 5000. Gap: 30.2 ms, and 126.3 at its p99.9. Longest storm: 10.7 s.
Processor-seconds in 30 s: edges 150, for a floor of 21.5; nodes 145, for a floor of 29.3; the lab 118.

|  | attach | staging 1 | N2 handovers 1 | idle moves 1 | paging 1 | bills |
|---|---|---|---|---|---|---|
| Begins at, s | -5.7 | -1.0 | 14.0 | 14.0 | 24.0 | 30.0 |
| Units | 49950 | 150000 | 13061 | 36889 | 39524 |  |
| **Limit,** s | 0.06 | 0.06 | 0.06 | 0.06 | 0.06 | 0.06 |
| Units done: half/90%/all, s | 1.4/2.4/3.1 | 4.9/7.7/9.0 | 2.1/5.4/8.9 | 8.1/9.7/10.7 | 2.1/3.8/4.2 |  |
| **Machines done:** half/90%/last, s | 3.1/3.1/3.1 of 9 | 8.8/9.0/9.0 of 6 | 8.8/8.9/8.9 of 9 | 10.3/10.7/10.7 of 9 | 4.1/4.2/4.2 of 3 | 7.0/14.2/14.3 of 15 |
| One request: typical/slowest 1%, ms | 456/976 |  | 50/856 | 20/69 | 88/209 |  |
| Hosts of phones, %: computing/kernel/disk/stolen/idle | 29/24/0/6/41 | 23/20/0/7/50 | 31/22/0/7/40 | 30/22/0/7/41 | 34/23/0/3/40 | 4/4/0/1/92 |
| Other hosts, likewise | 8/14/6/5/67 | 8/17/1/5/69 | 11/20/1/5/63 | 10/20/1/5/63 | 9/18/1/6/68 | 2/4/0/1/92 |
| Edges, processors: computing/kernel/disk/queued | 3.5/3.1/0.4/4.0 | 2.9/1.3/0.1/1.4 | 4.5/1.7/0.0/3.8 | 4.4/1.7/0.0/3.7 | 4.5/1.4/0.1/3.9 | 0.5/0.3/0.0/0.0 |
| Nodes, likewise | 3.6/2.1/5.7/2.0 | 2.8/1.5/0.5/1.2 | 4.0/2.0/1.4/1.9 | 3.9/1.9/1.3/1.8 | 3.0/1.5/0.7/1.1 | 1.1/0.6/0.2/0.1 |
| The lab and its gateways, likewise | 3.8/1.9/0.4/4.3 | 2.7/1.4/0.0/1.6 | 3.0/1.4/0.0/3.4 | 3.0/1.4/0.0/3.3 | 3.6/1.6/0.0/3.9 | 0.5/0.3/0.0/0.1 |
| Busiest edge, %: processor/its top thread/asleep | 118/32/9 | 79/22/27 | 104/25/2 | 106/26/2 | 107/26/0 | 13/7/81 |
| Busiest node, likewise | 92/35/11 | 55/40/55 | 73/49/34 | 71/48/37 | 56/42/37 | 21/8/82 |
| **The last,** and why | no tail: waiting | no tail: waiting | no tail: kill | no tail: kill | no tail: waiting | node14: waiting |
| The last tenth, and why | of 1: 1 waiting | of 1: 1 waiting | of 1: 1 kill | of 1: 1 kill | of 1: 1 waiting | of 2: 1 stolen, 1 waiting |

| 5245 handovers of calls, ms | typical | slowest 1% | slowest 0.1% |
|---|---|---|---|
| **Gap:** these steps, less a frame's 20 | 30.3 | 100.5 | 134.5 |
| Downlink: last frame until the UE leaves | 1.6 | 18.5 | 28.3 |
| Retune | 9.4 | 20.4 | 20.3 |
| Retuned until the target commits | 5.4 | 55.7 | 55.6 |
| Downlink: commit until the first frame | 3.6 | 22.5 | 50.3 |
| Uplink: the frames' phase, and a longer path | 3.5 | 3.5 | 0.0 |
| A silence at another time, or an unfinished move | 26.8 | 0.0 | 0.0 |
| Limit: a radio round trip | 8.0 | 8.0 | 8.0 |
| Of the uplink | 35% | 8% | 0% |
| Between two UEs | 12% | 11% | 33% |
| To a ground core | 0% | 0% | 0% |
| As a fault struck | 13% | 0% | 0% |
| Stolen from its host just then | 17% | 11% | 4% |

Here too no machine is late, and the pods are 40% idle. But the idle moves fell 2 s behind their schedule, and so missed the window. In the slowest gaps the commit takes 56 ms, against 13 to 22 on one machine.

### The peak

`standard-peak`, seed 65, at f6874468: a million UEs had 10 s to move. What is undone counts as finished when the record ended. The lab probes for only 14 s after the window, so a UE that moved later is undone in paging. A phase with a long tail has shares that are mostly of an idle federation; staging's show it under calls.

Hosts: 252. Processors: 1135. The run has no report.

|  | attach | staging 1 | N2 handovers 1 | idle moves 1 | paging 1 | bills |
|---|---|---|---|---|---|---|
| Begins at, s | -88.0 | -1.1 | 14.0 | 14.0 | 24.0 | 30.0 |
| Units | 998987 | 2999491 | 246518 | 752469, 7 undone | 803714, 162409 undone |  |
| **Limit,** s | 0.07 | 0.06 | 0.06 | 0.06 | 0.06 | 0.06 |
| Units done: half/90%/all, s | 12.5/22.0/56.4 | 5.6/8.2/15.7 | 3.1/6.1/103.3 | 8.1/97.9/151.2 | 4.3/141.3/141.3 |  |
| **Machines done:** half/90%/last, s | 24.6/26.8/56.4 of 180 | 9.6/10.3/15.7 of 120 | 100.3/103.1/103.3 of 180 | 103.8/103.9/151.2 of 180 | 141.2/141.2/141.3 of 60 | 131.7/135.7/135.8 of 192 |
| One request: typical/slowest 1%, ms | 362/774 |  | 121/1071 | 38/234 | 566/12091 |  |
| Hosts of phones, %: computing/kernel/disk/stolen/idle | 10/14/0/15/61 | 27/23/0/19/31 | 11/14/0/12/63 | 11/14/0/12/63 | 7/11/0/10/71 | 6/11/0/10/73 |
| Other hosts, likewise | 7/20/6/16/51 | 14/29/2/19/36 | 6/15/1/13/65 | 6/15/1/13/65 | 4/12/0/12/72 | 4/11/0/11/73 |
| Edges, processors: computing/kernel/disk/queued | 25.9/17.1/0.7/15.5 | 72.3/25.6/0.9/124.3 | 34.2/15.4/0.3/39.9 | 34.1/15.4/0.3/39.6 | 21.6/11.8/0.1/16.5 | 18.5/11.1/0.1/8.9 |
| Nodes, likewise | 34.4/27.5/91.0/39.0 | 68.6/35.9/38.2/94.4 | 30.9/17.8/15.8/32.1 | 30.8/17.8/15.8/32.0 | 21.8/13.6/9.5/17.5 | 19.5/12.6/8.4/14.1 |
| The lab and its gateways, likewise | 24.8/20.0/0.1/22.1 | 58.8/24.9/0.0/108.2 | 20.7/12.1/0.0/36.2 | 20.6/12.1/0.0/36.0 | 13.5/9.3/0.0/17.5 | 11.2/8.5/0.0/11.8 |
| Busiest edge, %: processor/its top thread/asleep | 47/25/27 | 98/37/20 | 55/24/40 | 55/24/40 | 39/19/53 | 36/18/56 |
| Busiest node, likewise | 96/39/2 | 99/32/13 | 139/49/2 | 139/48/1 | 120/41/15 | 120/41/16 |
| **The last,** and why | node162: 62% stolen, 53% queued | node206: waiting | no tail: waiting | node10: 44% stolen | no tail: waiting | no tail: 17% stolen |
| The last tenth, and why | of 18: 2 busy, 8 queued, 17 stolen, 1 waiting | of 12: 1 busy, 1 queued, 9 stolen, 3 waiting | of 18: 2 kill, 4 queued, 14 stolen, 1 the work, 3 waiting | of 18: 4 kill, 1 queued, 12 stolen, 1 the work, 4 waiting | of 6: 1 queued, 4 stolen, 2 waiting | of 20: 6 queued, 14 stolen, 6 waiting |

| 104878 handovers of calls, ms | typical | slowest 1% | slowest 0.1% |
|---|---|---|---|
| **Gap:** these steps, less a frame's 20 | 182.8 | 37698.6 | 47422.8 |
| Downlink: last frame until the UE leaves | 8.7 | 14362.3 | 19861.7 |
| Retune | 6.1 | 24.4 | 19.9 |
| Retuned until the target commits | 27.4 | 369.5 | 419.8 |
| Downlink: commit until the first frame | 6.8 | 5259.8 | 6408.0 |
| Uplink: the frames' phase, and a longer path | 9.5 | 12483.3 | 14592.3 |
| A silence at another time, or an unfinished move | 144.3 | 5219.4 | 6141.1 |
| Limit: a radio round trip | 8.0 | 8.0 | 8.0 |
| Of the uplink | 40% | 38% | 36% |
| Between two UEs | 8% | 12% | 8% |
| To a ground core | 0% | 0% | 0% |
| As a fault struck | 36% | 100% | 100% |
| Stolen from its host just then | 18% | 60% | 55% |

**Here it is the tail, and the tail is slower machines.** Half of the idle moves were done in 8.1 s, and the last tenth took over 97. Of the last tenth of the machines, two thirds or more were robbed of time, in every phase. Nothing moves work off such a machine: not a home's leader, and not an edge.
Under calls alone the edges and the nodes are also queued for longer than they run. [The list of runs](a-lab-that-can-give-a-verdict.md#the-runs) traces the drops.

#### The peak before

At f67fcc4f, on other machines. Its record ended 216 s after the storm began.

Hosts: 252. Processors: 1096. The run has no report.

|  | attach | staging 1 | N2 handovers 1 | idle moves 1 | paging 1 | bills |
|---|---|---|---|---|---|---|
| Begins at, s | -74.9 | -1.6 | 14.0 | 14.0 | 24.0 | 30.0 |
| Units | 998987 | 2997977 | 249699 | 749288, 92722 undone | 791139, 132055 undone |  |
| **Limit,** s | 0.06 | 0.06 | 0.06 | 0.06 | 0.06 | 0.06 |
| Units done: half/90%/all, s | 14.7/26.2/42.8 | 5.6/8.1/14.2 | 3.0/6.1/83.7 | 8.2/215.7/215.8 | 3.9/205.8/205.8 |  |
| **Machines done:** half/90%/last, s | 28.9/36.1/42.8 of 180 | 9.3/9.5/14.2 of 120 | 43.1/63.3/83.7 of 179 | 43.3/215.7/215.8 of 180 | 205.7/205.7/205.8 of 60 | 198.7/200.4/200.4 of 192 |
| One request: typical/slowest 1%, ms | 407/1368 |  | 109/1124 | 35/167 | 536/6144 |  |
| Hosts of phones, %: computing/kernel/disk/stolen/idle | 9/15/0/23/54 | 27/24/0/18/31 | 14/17/0/15/54 | 7/12/0/16/65 | 6/11/0/16/67 | 5/11/0/16/68 |
| Other hosts, likewise | 6/19/5/19/51 | 14/30/2/17/36 | 8/18/1/15/59 | 5/13/0/14/68 | 4/12/0/14/70 | 4/11/0/14/71 |
| Edges, processors: computing/kernel/disk/queued | 27.3/25.5/1.0/26.5 | 73.2/28.0/0.7/117.8 | 44.8/21.4/0.4/60.7 | 22.6/15.8/0.1/23.7 | 19.1/15.1/0.1/16.6 | 17.1/14.7/0.1/11.6 |
| Nodes, likewise | 29.3/25.1/85.0/43.1 | 65.5/34.0/39.3/91.7 | 35.0/19.4/16.9/38.8 | 20.1/13.5/7.5/19.6 | 17.3/12.3/6.2/15.3 | 15.6/11.7/5.6/13.3 |
| The lab and its gateways, likewise | 21.9/20.0/0.0/32.5 | 57.2/25.4/0.0/107.6 | 26.6/14.3/0.0/51.6 | 13.3/9.8/0.0/22.5 | 11.1/9.1/0.0/16.8 | 9.5/8.6/0.0/13.0 |
| Busiest edge, %: processor/its top thread/asleep | 53/23/10 | 99/24/0 | 82/28/0 | 54/22/15 | 55/22/15 | 55/22/17 |
| Busiest node, likewise | 79/27/2 | 91/63/5 | 95/27/22 | 48/16/46 | 45/15/48 | 43/15/49 |
| **The last,** and why | node5: 80% stolen, 72% queued, 84% busy | node149: 84% stolen, 87% queued, 93% busy | node33: 58% stolen, 84% busy | node21: 56% stolen | no tail: 60% stolen | no tail: 62% stolen, 49% queued |
| The last tenth, and why | of 18: 4 busy, 10 queued, 17 stolen, 1 waiting | of 12: 2 busy, 2 queued, 6 stolen, 6 waiting | of 18: 3 busy, 2 kill, 1 queued, 12 stolen, 2 the work, 5 waiting | of 18: 2 kill, 18 stolen | of 6: 6 stolen | of 20: 5 queued, 18 stolen, 2 waiting |

| 104878 handovers of calls, ms | typical | slowest 1% | slowest 0.1% |
|---|---|---|---|
| **Gap:** these steps, less a frame's 20 | 123.1 | 35069.5 | 58000.5 |
| Downlink: last frame until the UE leaves | 5.3 | 5649.5 | 7337.1 |
| Retune | 5.9 | 14.6 | 13.5 |
| Retuned until the target commits | 18.2 | 270.4 | 256.2 |
| Downlink: commit until the first frame | 3.9 | 1907.7 | 1661.0 |
| Uplink: the frames' phase, and a longer path | 7.3 | 14147.7 | 24247.7 |
| A silence at another time, or an unfinished move | 102.5 | 13099.6 | 24505.0 |
| Limit: a radio round trip | 8.0 | 8.0 | 8.0 |
| Of the uplink | 38% | 64% | 80% |
| Between two UEs | 9% | 17% | 19% |
| To a ground core | 0% | 0% | 0% |
| As a fault struck | 30% | 99% | 100% |
| Stolen from its host just then | 14% | 64% | 69% |

## How it is counted

- **A machine** is a process in a run on one host, and otherwise a host. It has finished a phase with the last UE that it served, or whose answer it gave. Staging and bills are polled at the nodes, five times a second.
- **The limit of a phase** is its units' floor in `internal/verify/roofline`, spread over all the processors, and one round trip from a UE to its home. That round trip is nearly all of it. It ignores the window and the calls that go on meanwhile, so no design could beat it.
- **The floor of processor time** adds up the wake-ups, datagrams, cipher and memory that the run's calls and procedures need, as timed on the first host afterwards. The nodes' floor leaves out procedures and the log.
- **Shares** are from the phase's beginning until 90% of its machines had finished, and include the calls and any other phase that is under way. Hosts' are from `/proc/stat`, and processes' from their `stat` and their threads' `schedstat`. *Queued* is the wait for a processor. *Disk* and *asleep* are from the threads' states, five times a second, so they are rough in a short phase.
- **One request** is from a UE's being told to attach, its leaving a cell, or the probe, until a core has answered.
- **The gap's steps** are means over the middle tenth of the gaps, and over the slowest. The commit is timed when the edge's word of it reaches the lab.
- **Why a machine was last:** a fault struck one of its cores; over 15% of the time for which its host had work was *stolen*; it was *queued* half as much again as its peers; a thread or its host was over 80% *busy*; or it had half as much work again as its peers. With none of those it was *waiting*.

Sampling costs too little to see: at 0db2a7e5 edges took 96 to 106 s with it, and 102 to 107 with `--profile` in its place.

**Wrong guesses.** The first table called every process slow, since each was queued for a quarter of the time, on a host that was three quarters idle. A thread that wakes is queued until a halted processor has woken, so that now counts only beside its peers.
And staging seemed to have a tail of 12 s, which was a few spare grants in 25,000.
