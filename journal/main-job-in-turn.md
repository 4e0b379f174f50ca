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
