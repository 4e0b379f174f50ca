# Towards the roofline

**Problem.** A call cost three to four times its floor. The aim was 0.6 of cd0bc24's processor time for nodes, and 0.5 for crowds and gateways, with 1 ms more delay at most. **Both were missed:** [the figures](earlier-figures.md#release-060).

## How it was measured

On a shared Intel machine one build took from 32 to 41 s for `one-storm`. Two builds that run *at the same time* on the same ten processors agree to about 1%, so the figures for single changes are of such pairs, one run each.
Three at a time overloaded the processors, and said nothing. `perf record` of a process adds to each of its context switches: it made sleeping look twice as dear as recording by processor (`-C`) does.

## Each change by itself

| change | nodes | | |
|---|---|---|---|
| [AES-GCM on 256-bit vectors](vector-gcm.md) | −10% in `bench/frames`, −4% in `one-storm`, by its share of the profile | Crowds −8% | Kept |
| The lab's links hold a run of datagrams in one page and one heap entry | −3%, likewise | It is the lab's saving, and no deployment's. | Kept |
| The packet loop passes through Go's scheduler by itself (`cpu.Stay`), so the monitor does not interrupt it | −2% in `one-storm` | Nothing for a loop under `SCHED_FIFO` | Kept |
| The control loop sleeps on a futex (`cpu.Bell`), and not on a channel | −2.2% and −2.8% in `one-storm` | A channel wakes a second thread. | Kept |
| Prefetching to the second cache, not the first | −1.5% in `bench/frames` | Crowds the same | Kept |
| A small heap is collected half as often | −4.8% in `one-storm` | 14 MiB more for each node | Kept |
| Building with a profile (`default.pgo`) | −6.5% in `bench/frames` | Crowds and gateways the same. An earlier trial, in turn, could not tell it from noise. A cold build takes 4.5 more processor-minutes, and CI still ends in 21 minutes. | Yes |
| Headers written in whole words; a table's whole slot prefetched | −0.3% and −1% | That is noise. An anchor's downlink at 20,000 calls fell from 270 to 202 ns a frame. | Kept |
| A fresh ticket is prefetched | Not timed | It was a tenth of a serving path's profile at 20,000 calls, in the second after a handover. | Kept |
| Turns of 3 ms from 180,000 packets a second | −4% in `single-faults` | The median delay rose 1.2 ms, and the p99 passed its bound of 55 ms. | No |
| Padding every run of the mesh | −2% in `one-storm` | A fifth of a storm's sends are runs that a change of size broke. With it and the next row, a flooded link kept too few calls whole. | No |
| Sparser tables, cheaper varints, and five more prefetches ([patch](paths/small-savings.patch)) | +1% | Each stall moved to the next line. | No |

`Stay` and `Bell` link to functions that Go's runtime has promised to keep. If one goes, the build fails; nothing goes wrong silently.

## Beside cd0bc24

On a quiet Zen 3 machine, in turn, a build with a profile took 0.81 of cd0bc24's node time in `bench/frames` and 0.91 in `one-storm`, by the medians of three. Its third pair gave 0.61 and 0.80, but the machine probably sped up between the two.
The ordinary build was run only side by side on Intel, before the change to collections: 0.87 and 0.88 in `bench/frames`, and 0.95 and 0.94 in `one-storm`.

## A whole footprint on one shard: missed

These are `dense-shard` with more phones, through its storm and a node's death, on that Zen 3 machine with the same build, one run each.

| phones | replicas | result | the busiest node thread, in each second |
|---|---|---|---|
| 14,000 | 3 | No call dropped, and no frame lost or shed. The gap's p99.9 was 35 ms, over its bound of 30. | 77 to 100% |
| 25,000 | 3 | It was stopped after 60 s, with no report. | 100% for most of the run |
| 25,000 | 5 | The same | The same |

The host withheld much processor time in the last two. But 14,000 calls already fill a loop, so a third is spare only at about 9,000. Loops that split sessions were not built.

## What the fixes and features cost

There is no one place. Beside cd0bc24, in samples of a profile of 19,500: the serving path +370 (admission's place, exemptions), the choice of legs +100, the mesh +100, the anchor +100, ranks +70, the flight recorder +60 and its clock +40, meters +50.
That is 5%. In `one-storm` the control loop also grew by a quarter, with histories, dated counts and drafts, and collections by a fifth.

The lab sums the nodes' resident memory. Of a small node's 91 MB, 56 are the program's own pages, which all nodes on a machine share. The program grew from 67 to 84 MB, so that sum overstates the growth.

## Why not 0.6

With every session in the cache, a frame takes the serving path about 200 to 260 ns, and the anchor 85 to 115. Add the kernel, the mesh's cipher and the control loop, and that is already about half of cd0bc24's time.
The profile is flat: no line of Go has 1.2% of it. The guess that cache misses were the rest was half right. They double a frame's cost at 20,000 calls, but at 5,000 removing one mostly showed the next.

What is left is fewer instructions and fewer lines for a frame. A serving replica fetches about 22 cache lines in five objects for a downlink frame. One small record for a settled call would cut both, and [one-way.md](one-way.md) says why it was taken out.

## One phone's TCP

It ran at 3 Gbit/s with no process over 0.8 busy, and the faster cipher changed nothing. `ss` showed why: a round trip of 7 ms and a full send buffer of 4 MB. Each node waited out its millisecond, each way.

| Gbit/s, one run each | up | down |
|---|---|---|
| cd0bc24 | 3.1 | 2.9 |
| The cipher, and a checksum that sums a cache line at a time | 3.1 | 3.0 |
| A node's turn lasts only until 64 KiB of large packets have come. Kept. | 4.6 | 4.6 |
| And an interface is read 192 KiB at a time, not 512. Kept. | 5.1 | 4.5 |
| And a socket is read 192 datagrams at a time ([patch](paths/short-reads.patch)) | 4.7 | 4.8 |

Turns of 16 or 128 KiB, shorter waits at the ends, and CUBIC in place of BBR all gave 5.0 to 5.5 downwards. A node's loop is then the limit: 1.7 µs for a packet, of which the cipher has 0.5 and the kernel 0.5.

When the machine was busier, three runs in turn gave 3.5 to 3.9 against cd0bc24's 2.4 to 2.6. Each hop then carried 3.0 to 4.7 Gbit/s for a processor, and 4.6 to 7.3 in the quieter hour.

wireguard-go b3bc704 had earlier carried 7.7 and 8.5 Gbit/s, with three processors at each end, or 2.3 to 2.8 for each. **That speed is missed,** and it was not run again beside this.
To pass it, one stream must use several processors at every hop: opening, forwarding and sealing as a pipeline. That was not built.
