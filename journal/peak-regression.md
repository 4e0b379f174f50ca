# Tidewater's peak got worse

This is how it stood at 26866c5. [peak-again.md](peak-again.md) has the causes, and what came of mending them.

## The problem

Stamps, acknowledgements, renunciation, forwarders and levelled anchors were built side by side, and each was measured on a few processors of one machine.
Separate machines were to be had only at the end. There, `tidewater-peak` dropped calls with no fault, on machines where 765f78d dropped none a few minutes later.

All runs have a million phones, 100,000 calls and a bundle of 3 ms. Each is one run. The commit is a705438, but for the changes named.

| machines | ground shards | build | calls dropped | gap p50, ms | late turns | frames a datagram | node CPU, s | lag p99, ms |
|---|---|---|---|---|---|---|---|---|
| 220 | 12 | As it is | 99,269 | 1,288 | 14,231 | 5.8 | 4,224 | 37 |
| 220 | 24 | As it is | 44,135 | 54 | 2,180 | 10.1 | 3,735 | 108 |
| 220 | 24 | 765f78d | 0 | 21 | 698 | 14.4 | 3,369 | 14 |
| 272 | 24 | As it is | 8,618 | 34 | 3,253 | 10.3 | 3,787 | 15 |
| 272 | 24 | One anchor for each plane (`mostAnchors = 1`) | 6,209 | 23 | 1,401 | 11.5 | 3,527 | 14 |
| 272 | 24 | That, and established calls are shed only after 400 ms of loss or 2 s of queue | 4,004 | 23 | 1,321 | 11.5 | 3,614 | 14 |
| 272 | 24 | 765f78d | 0 | 15 | 483 | 14.4 | 3,211 | 3.8 |

## What is known

- **The first guess, too few machines for the phones, is only a part.** A machine for each crowd took the drops from 44,135 to 8,618.
- **Dealing a plane to four anchors is another part.** One anchor halves the late turns. The price had been measured on loopback, as a tenth of node CPU. Here every datagram also costs the tunnel.
- **Shedding established calls is not the main cause.** In the second row, the logs that were kept show one node that reached that level. Many shed second legs. The lab's gateways never shed for themselves.
- **The crowds cost about a quarter more,** and no longer stop sending when they are behind, which used to relieve the nodes.
- **Once it has collapsed, it stays so.** In the first row, 123,771 phones got no core until the traffic stopped. `tidewater-uneven` did the same, with 311,654. Signalling is never shed by a node, but it can be lost in a saturated network.
- Bills were exact in every run.

## What was chosen

Neither variant was kept. Each still dropped thousands of calls. One anchor fails the test of 1.25 times the mean, and the slower shedding fails the model of overload at five times the limit.

In both, over 1% of the calls were silent for 12 s or more while the median was nearly sound. That was not traced, and is where to look first.
The next step after it is to run the old crowds' pacing against the new nodes, which would tell the lab's share from the product's.

The fault table says the same from another side. With each cell on a machine of 3 or 4 processors, 530 of 1,128 cells dropped calls, and 343 with 765f78d.
The median gap with no retune and a 4 ms radio was 126 ms, against 32. Those machines were too small to judge the faults by, but the new code plainly needs more room.
