# Figures of earlier builds

These stood in the manual until [newer ones](../docs/performance.md) replaced them. They are the only measurements of `tidewater-uneven`, `quarter-faults` and `overload` on separate machines.

## On one machine

| scenario | processors | commit | calls dropped | gap p99.9, ms, each seed | longest silence, ms | runs that miss a bound |
|---|---|---|---|---|---|---|
| `one-storm`, with no fault or retune; seed 1, three times | 32 | 4eaf321 | 0 | 8, 8, 8 | 36 | 0 of 3 |
| `single-faults` | 10 | ca02f13 | 0 | 37, 32, 26, 30, 25 | 141 | 2 of 5 |
| `lost-site` | 10 | ca02f13 | 0 | 25, 44, 26, 23, 44 | 72 | 2 of 5 |
| `rough-network` | 10 | ca02f13 | 0 | 28, 48, 29, 44, 22 | 82 | 2 of 5 |
| `lost-satellite` | 10 | ca02f13 | 0 | 180, 180, 177, 173, 168 | 200 | 2 of 5 |
| `bad-day`, with anchors chosen by load and without the death of ground-2's leader | 8 | ca02f13 | 0 | 42, 30, 30, 51, 41 | 87 | 0 of 5 |

Each has 25,000 phones or more, and about 2,600 calls. The last five rows are seeds 1 to 5, two runs at a time on a machine with other work. Every promise held.
The misses are of a gap of 30 ms, by up to 17 ms; of a delay of 55 ms, by up to 1.2 ms; and in `lost-satellite`, where a whole plane dies, of a silence of 200 ms, by up to 0.3 ms.
`one-storm` takes the nodes 41 to 43 s of processor time, and 1,307 MiB.

32 processors do not carry `quarter-faults`, which is made for 68 machines: all its calls drop.

## The standard storm

| machine | runs | calls dropped | gap p99.9, ms (bound: 60) | other bounds |
|---|---|---|---|---|
| 18 processors of the Xeon; commit b67f88c, nearly | 3 | 0 | 50, 54, 70 | Held |
| 32 of an AMD EPYC at 2.45 GHz; c5edcc4 | 3 | 0 | 50, 59.8, 70 | Held |
| The same kind of machine; 92ceff8, five seeds | 5 | 0 | 54, 74, 59.9, 80, 74 | One storm took 12.0 s |
| The Xeon, when its host made all work take 1.7 times as long; c5edcc4, nearly | 3 | 0, 2,201, 2,600 | 129 to 4,997 | 7,151 to 18,362 UEs were stranded, and promises were broken |
| The same at 1.5 times as long, with a larger share for starved signalling | 2 | 0, 3 | 190, 220 | 0 and 7,362 were stranded, and bars took up to 8.3 s, which breaks a promise |
| That, with each plane's edge kept to two processors and all else to twelve | 1 | 2,624 | 5,039 | 16,966 were stranded, and promises were broken |

## On separate machines, before 0.5.0

`tidewater-uneven` puts 6,800 calls on each of six planes, which is more than one shard of these machines carries. On 286 of them it dropped 31,609 of 101,200 calls,
left 51,238 phones unserved until the traffic stopped, and broke `atomic_handover` once. `growth`, with 300 cores, has not been run with two legs.

### A quarter of the peak, under faults

`quarter-faults` has 250,000 phones, 23,750 calls, a retune of 20 ms and the same three faults, on 88 separate machines.

| in turn | calls dropped | frames lost | gap p50, ms | gap p99.9, ms |
|---|---|---|---|---|
| Five runs | 0 | 1,367, 29, 87, 40, 6 | 20 to 23 | **102, 62, 105, 53, 75** |
| 0.3.0, three runs | 0 | 128, 556, 114 | 68 to 69 | 117, 102, 112 |
| With half as many calls again, one run | 387 of 35,620 | 57,193 | 27 | 3,084 |

Every promise held. The goal of 50 ms is missed. The gap's floor is the retune, and under a fault the 15 ms by which the second leg is longer.
For comparison, carriers' protection switching takes 50 ms and loses frames, and L25GC reports 134 ms for a handover with a failure.

### Overload

`overload` offers one shard 16,000 calls. On 55 separate machines, where its limit is far lower, it dropped 15,998 and 14,265 in two runs.
**A shard that is far past its limit drops nearly every call.** The goal is to keep 9 in 10 of those that it can carry.
On one large machine, that build carried `dense-shard`'s 10,000 calls on one loop through a node's death, and dropped 5,132 of 22,000. `full-footprint` has not been run with this release.

## Release 0.6.0

These were on 32 AMD EPYC processors, unless they name others.

| scenario | calls | runs that pass | calls dropped | gap p99.9, ms, each run | its bound |
|---|---|---|---|---|---|
| `one-storm`, with no fault or retune | 2,500 | 3 of 3 | 0 | 12, 12, 7 | |
| `single-faults`, with no retune | 2,625 | 3 of 3 | 0 | 22, 22, 22 | 30 |
| `disaster`, on one shard | 24,750 | 0 of 1 | 0 | 124 | 50 |
| `full-footprint`, which overloads the machine | About 25,000 | 0 of 2 | 18,899; 15,632 | | |

`thin-target` passes 3 seeds of 5, with 1,566 to 2,450 clear calls where 2,000 are needed. `single-faults` loses no frame, and its longest silence is 47 ms.

With a million subscribers, an export takes 6.4 s, a backup 5.8 s and a restore 4.6 s, on ten Intel Xeon processors. `bench/timeall` [times the commands and routes](timing-everything.md).

| processor time, s | 0.5.0 | now | medians' ratio | goal |
|---|---|---|---|---|
| `bench/frames`: nodes | 28.9, 24.0, 25.4 | 24.7, 21.8, 20.6 | 0.86 | 0.6 |
| Its crowds | 30.0, 24.8, 25.9 | 26.3, 23.3, 21.9 | 0.90 | 0.5 |
| Their gateways' part | 10.2, 8.5, 8.9 | 9.0, 8.1, 7.7 | 0.91 | 0.5 |
| `one-storm`: nodes | 42.6, 38.7, 39.0 | 37.9, 32.9, 31.2 | 0.84 | 0.6 |
| Its crowds | 24.3, 22.1, 22.2 | 21.4, 18.2, 17.2 | 0.82 | 0.5 |
| Their gateways' part | 7.6, 6.9, 6.9 | 6.6, 5.7, 5.5 | 0.83 | 0.5 |

**The goals are missed.** No frame was lost, and the median delay was about 0.3 ms less.
The nodes of `one-storm` had 1,605 MiB against 1,295, which counts the program's shared pages twelve times. [The journal](towards-the-roofline.md) has what each change gained.

One phone's TCP, with no link delay, in turn on ten processors of a busy Intel Xeon (Emerald Rapids) machine:

| Gbit/s | cd0bc24 | now |
|---|---|---|
| Upload | 2.4, 2.4, 2.5 | 3.7, 3.6, 3.5 |
| Download | 2.4, 2.5, 2.6 | 3.8, 3.9, 3.9 |

## An edge without mirror or lanes

One edge had two processors of an Intel Xeon (Emerald Rapids) virtual machine whose other processors were busy, and its own SCTP. Calls had two legs, and the gNBs sent each packet by itself.

| work | result | processors | floor |
|---|---|---|---|
| Registrations, each with a PDU session | 8,000 a second | 1.37, or 170 µs each | about 15 µs |
| 2,500 calls among 25,000 UEs | No silence over 26 ms | 0.44, or 176 µs for a call-second | 141 µs, with Go's own cipher |
| Those, and 1,000 pages a second | No silence over 27 ms | 0.78 | |
| Those, through a restart; a kill | Silences of up to 141 ms; 150 ms | | |
| Through SIGTERM and a start; a kill, if no gNB retains its UEs | 299 ms; 535 ms. No session is lost. | | |
| 100,000 UEs switched on within a second, beside 2,500 calls | No session for 2 s, and then 4,800 to 13,200 a second while any waited. 16,604 were told to back off, and all were served after 25 s. No silence over 97 ms. | 1.14 | |

Each row is one run.

With `access: nr`, `stale-staging` passes. `bad-day` keeps every promise and every call, but ends with 12,350 UEs waiting to be paged. Each was one run.

## Native phones on many machines

`tidewater-faults` ran once on 272 machines, and dropped 6,354 of 100,000 calls. Its gap was 33 ms, and 15.5 s at the p99.9. One phone was unserved for 5.9 s, and the bills were exact.

`growth-faults` [has not reached its storm](growth-on-many-machines.md). On 470 machines its 960 nodes were ready within 14 s, and phones attached at 47,000 a second.
`baton status` took 1.6 to 9.3 s, against a goal of 2. A new subscriber needs an answer from every ground core, so the slowest one sets the pace of an import: from 12,000 to 265,000 a second among 20.

## Memory, by part

These were last measured before this release. They include the collector's margin and a snapshot in progress.

| in each replica | bytes |
|---|---|
| A session that is served, or staged for a handover | 700 |
| A subscriber, at its home | 330 |
| Its session, at its home | 630 |
| An ended session, at its home, for the latest 65,536 | 450 |
| An older one, until it is [forgotten](../docs/reference/billing.md#how-long-records-are-kept). It also takes 100 on the disk, and as much in each snapshot. | 10 |
| A session, at its anchor | 180 |
| A charging record that waits in a ledger, for the latest 524,288 | 75 |
| One that waits in a serving core's outbox | about 250 |
| The node itself | 30 MB, and 41 MB of program that a machine's nodes share |
