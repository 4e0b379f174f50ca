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
