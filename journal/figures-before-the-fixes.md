# Figures from before the fixes of faults 132 on

These were measured on development builds of 0.5.0, whose commits are not in this history: 2d8995f, unless another is named. "0.4.0" is commit 26866c5, and "0.3.0" is 765f78d.
The runs of Tidewater's peak on separate machines were of 2d8995f, the uneven one of 0363238, and the quarter of f8ab6a2. [performance.md](../docs/performance.md) keeps those, since nothing later has run at that size.

## On one machine

| scenario | processors | commit | runs | calls dropped | gap p99.9, ms |
|---|---|---|---|---|---|
| `one-storm`, with no fault or retune | 32 | 2d8995f | 3 | 0 | 7, 10, 14 |
| `ring-node-dies` | 16 | 1a8844e | 3 | 0 | 139, 47, 47 |
| The same | 16 | 0.4.0 | 3 | 1, 125, 0 | 190, 489, 219 |
| `lost-satellite`: a whole plane, or its radios | 8 | f67fa7b | 3 | 0 | 174, 174, 188 |
| `unforeseen-death`: the same, with no grant staged | 8 | f67fa7b | 5 | 12, 0, 0, 0, 0 | 261 to 282 |
| `single-faults`, with `--set links.retune=20ms` | 8, which is too few | f67fa7b | 3 | 455, 0, 0 | 383, 39, 161 |
| `bad-day` | 8, likewise | 6df2ba8 | 5 | 0, 0, 443, 0, 0 | 25, 25, 594, 20, 39 |

Each run of the last two rows that dropped calls had a lag of over 250 ms.

Every fifth cell of `baton lab sweep scenarios/fault-table.yaml` ran on machines of 8 processors, with `--binary` for the releases:

| | cells | that drop calls | that lose frames | median of their gap p99.9, ms |
|---|---|---|---|---|
| f67fa7b | 226 | 2 | 35 | 80 |
| 0.4.0 | 226 | 22 | 47 | 94 |
| 0.3.0 | 209 | 38 | 93 | 147 |

Both cells that drop calls have a retune of 100 ms and a radio of 25 ms, and drop calls with 0.4.0 too. Two cells lose one frame where 0.4.0 loses none. In all, 24 miss a bound of the table's, 16 of them on the gap.

## Cost

On 32 quiet processors, in turn, three runs each. `bench/frames` has `--set phones.all.data=10% --set phones.all.prepaid=40%`.

| | 0.4.0 | now | ratio of the medians | goal |
|---|---|---|---|---|
| `bench/frames`: node CPU, s | 27.3, 30.8, 30.0 | 23.6, 27.5, 23.5 | **0.79** | 0.55 |
| `one-storm`: node CPU, s | 52.8, 54.3, 50.9 | 33.6, 39.5, 38.0 | **0.72** | 0.60 |
| `bench/frames`: crowd CPU, s | 26.4, 30.2, 29.6 | 24.9, 29.0, 24.7 | 0.84 | 0.60 |
| `one-storm`: crowd CPU, s | 24.4, 25.5, 23.6 | 19.6, 23.3, 22.1 | 0.91 | 0.60 |
| `one-storm`: memory, MiB | 1,231, 1,257, 1,236 | 1,272, 1,283, 1,299 | 1.04 | 1 |
| `bench/frames`: feeder MB | 1,379 | 1,430 | 1.04 | 1 |
| `burst`, 25,000 handovers at once: `storm_s`, at 1a8844e | 0.25, 0.24, 0.22 | 0.19, 0.28, 0.20 | 0.83 | 1 |

The gateways have a third of the crowds' time. The median delay is 0.6 ms less in `bench/frames`, and 0.7 ms more in `one-storm`.

### The roofline

    baton lab run scenarios/bench/frames.yaml --out out && go run ./cmd/roofline out

That times the machine's wake-ups, datagrams, cipher and memory, adds up the least that the run's calls could cost, and prints the run's ratio to it.

| node µs for a call-second, on 16 processors | floor | Baton | ratio |
|---|---|---|---|
| `bench/frames` | 103 to 121 | 306 to 339 | 2.7 to 3.3 |
| `one-storm` | 194 to 228 | 698 to 775 | 3.3 to 4.0 |

The floor leaves out handovers and data. [The journal](one-way.md) has these runs, and where the rest goes.

## Capacity and overload

| | calls dropped | |
|---|---|---|
| `GOMAXPROCS=2`, `dense-shard`: 10,000 calls on one loop, and a node dies; 20 processors, three runs | 0 | The gap's p99.9 is 33, 42 and 41 ms, and its bound is 30. |
| `GOMAXPROCS=1`, `overload`, on 32 processors | 173 of 16,000 | That is barely over the shard's limit there. With 22,000 calls, 5,132 drop. |
| The same on 55 separate machines, two runs | 15,998 and 14,265 | The limit there is far lower. |

**A shard that is far past its limit drops nearly every call.** The goal is to keep 9 in 10 of those that it can carry. `full-footprint` has not been run with this release.
