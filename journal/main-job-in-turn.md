# The main job, in turn with the last release

cd0bc24 and 1bb30e7 played `one-storm` alternately on one otherwise idle machine of 32 AMD EPYC processors, with seeds 401 to 403, which nothing had been tuned on.

| | cd0bc24 | 1bb30e7 |
|---|---|---|
| Calls dropped, and frames lost | 0 | 0 |
| Gap p99.9, ms | 12.2, 13.8, 18.0 | 12.0, 12.1, 7.5 |
| Longest silence, ms | 44, 34, 38 | 39, 32, 28 |
| Nodes' processor time, s | 42.6, 38.7, 39.0 | 37.9, 32.9, 31.2 |
| Crowds' processor time, s | 24.3, 22.1, 22.2 | 21.4, 18.2, 17.2 |
| Nodes' memory, MiB | 1,294, 1,295, 1,329 | 1,599, 1,611, 1,605 |

So the job costs a sixth less time and a quarter more memory. The first pair was slower for both, so the machine drifts by about as much as the gain; each pair taken alone shows it too.
In `bench/frames` the two builds' ranges overlap. The first version, 77f6e4e, was not in these turns.

## With standard UEs, against 0.7.0

[Performance](../docs/performance.md#standard-ues) has 53e0348e and 546f4464 in turn. 546f4464 is f6874468 with a new `default.pgo`, merged from `standard-storm` and `one-storm` with 10,000 phones each. Its edges took 80 to 84 processor-seconds, where f6874468's had taken 90 to 99 on another host. The lab and 0.7.0 were also faster on this host, and the profile was not timed alone, so that is not all its gain.

An earlier turn had e3895d9a, with seeds 9701 to 9703. Its p99.9 was 67, 84 and 57 ms against 71, 86 and 228, and its edges took 104 to 112 s against 79 to 84.

## After the work on slow edges and takeovers

[Performance](../docs/performance.md#standard-ues) now has 53e0348e and 9eca890c in turn. 546f4464 had had a p99.9 of 49, 50 and 52 ms, and its edges 80 to 84 s, against 0.7.0's 76 to 80.
**So the quiet storm has gained nothing since.** Its edges took 1.05 to 1.14 times 0.7.0's time, where they had taken 1.0 to 1.1. Cheaper [packets](a-frames-steps.md) and [procedures](cheap-procedures.md#fewer-copies-and-less-garbage) had each seemed to gain 4 to 11% in their own pairs. The fixes that landed beside them were not timed, and the profile had gone stale.

A new `default.pgo`, by itself, in turn with a18cd508. It merges the edges' and nodes' profiles of `standard-storm`, and of `one-storm` with 10,000 phones. No call dropped.

| seed | edges, s | nodes, s | the lab, s | gap: median; p99.9, ms |
|---|---|---|---|---|
| 14401 | 89.7, then 80.0 | 94.8, then 88.5 | 61.4, then 59.3 | 24.1; 62, then 21.3; 68 |
| 14402 | 89.9, then 84.0 | 96.7, then 92.0 | 64.3, then 61.7 | 20.8; 50, then 21.5; 50 |
| 14403 | 84.5, then 81.7 | 92.2, then 89.7 | 61.1, then 60.0 | 20.2; 53, then 21.2; 51 |

That is 7% at edges and 5% at nodes, and nothing in the gap. Three of those nine quiet runs had a p99.9 of 62 to 75 ms, where eight of 1a09c4aa had had 50 to 58. That looked like a regression, so 1a09c4aa and 6e9eefd8 ran in turn, with seeds 14501 to 14507. No call dropped, and every promise held.

| | 1a09c4aa | 6e9eefd8 |
|---|---|---|
| Gap's p99.9, ms | 52, 51, 53, 58, 51, 56, 52 | 53, 50, 60, 46, 49, 50, 50 |
| Its median, ms | 20 to 24 | 20 to 22 |
| Edges, s | 83 to 94, with a median of 88 | 78 to 90, with a median of 83 |
| Nodes, s | 88 to 99 | 87 to 98 |
| Edges' peak memory, GiB | 3.6 to 3.7 | 4.1 to 4.4 |

So no regression shows, and no gain beyond the runs' spread. Edges need a sixth more memory.
