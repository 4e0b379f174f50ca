# The quicker edge, in turn with 0.8.0

804c3ead and 12164c4c ran in turn on 32 quiet EPYC processors, each with its own profile for the build and its own lab. The seeds were 28101 to 28103. [Performance](../docs/performance.md#standard-ues) has the runs. None broke a promise, and each missed some bound of its scenario.

| target | 0.8.0 | now | verdict |
|---|---|---|---|
| 10,000 calls through `standard-disaster`, none dropped | 386 to 2,218 dropped | 6, 0, 0 | Missed in one run, with gaps of up to 313 ms |
| No drop and nobody stranded with 60% stolen | Nine calls in ten, and 4,073 to 9,439 UEs | 6, 0, 0; and 0, 190, 0 | Missed in two runs |
| A p99.9 of 100 ms with 30% stolen | 141 to 155 | 129 to 139 | Missed |
| 0.8 of the edges' processor time | 79 to 91 s | 77 to 84 s | Missed. The medians give 0.91, which is within the old range. |
| The gap's p99.9 no worse | 50 to 55 ms | 47 to 50 | Met |
| 60 ms with pauses | 110 to 124 | 45 to 50 | Met, largely by [a fix of the measure](bug-4380-an-overtaken-frame-made-a-pause-a-gap.md) |
| Every promise at the peak | No verdict | Three broken, in one pod | [Missed](the-peaks-verdict.md) |

Three more seeds, 28201 to 28203, were played with 0d923b39, which differs only in a relay's turns. The host stole 17 s of the first run of 10,000, and none of the others. No promise broke.

| | 0.8.0 | now |
|---|---|---|
| 10,000 calls: dropped | 5,141; 1,054; 1,732 | 0, 0, 0 |
| The gap's p99.9, ms | 549, 444, 451 | 58, 43, 47 |
| Edges' processor time, s | 55, 51, 51 | 73, 50, 52 |
| 60% stolen: dropped | 2,625; 2,063; 2,509 | 0, 0, 0 |
| UEs stranded | 6,837; 9,050; 8,326 | 0, 0, 69 |
| The longest wait for service, s | 15, 19, 15 | 10.6, 1.5, 6.3 |

So five runs of six carried 10,000 calls with no drop. With 60% stolen, five of six dropped none, and three of six also stranded nobody.

The aims of 25,000 calls and of 70% stolen were not played.

## What it cost

- Robbed edges take 104 to 124 processor-seconds, where they took 72 to 80, since their helpers linger. With 10,000 calls edges take 58 to 64, where they took 46 to 52.
- A storm of 10,000 calls takes 4.7 to 6.2 s, and not 3.4 to 4.0.
- An edge that sheds packets beside a slow mirror runs unpaired (4265).
- One run with pauses dropped 2 calls, with a silence of 346 ms. 0.8.0 dropped none in three. It is not traced, and may be new.

## What each change gained, and what stands in the way

| | entry | in the way |
|---|---|---|
| Lanes and the loop | [Ten thousand calls](ten-thousand-calls.md) | A step takes twice its mean lane, and 25,000 calls with their lab need 33 processors. |
| A call's bookkeeping | [Lateness costs no more](lateness-costs-no-more.md) | A thinned call costs half to two thirds of a whole one. |
| The mirror | [A robbed edge](a-robbed-edge.md) | Each turn waits for both members. Without that wait the p99.9 at 30% was 89 to 130 ms, but a death then lost sessions. |
| Procedures | [Procedures when late](procedures-when-late.md) | They cost about what they did. |
| Nodes | [Their turns and sends](the-nodes-turns-and-sends.md) | Half of their time goes with turns, which only delay would buy back. |

All of this is of a quiet host. [A crowded one](where-a-collapse-goes.md#after-it) still collapses.
