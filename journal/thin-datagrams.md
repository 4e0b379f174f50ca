# Thin datagrams, and a mesh on a busy machine

Figures are single lab runs on four shared processors, unless they say otherwise.

## `busy-site` sent three times the datagrams

Taking out one change at a time had shown nothing, because the measure was frames a datagram, and each cause adds frames as well as datagrams.
Counting datagrams by peer, mark and route did: a ground node sent frames to other ground cores in 14 datagrams a turn, where 765f78d used 4. Marks, probes and reports were a small part.

| | datagrams | frames a datagram | node CPU, s |
|---|---|---|---|
| 765f78d | 0.83 million | 9.4 | 23 |
| Before | 2.61 million | 4.5 | 46 |
| One anchor, and shortcuts between ground cores on leg 0 only (not committed) | 1.73 million | 6.0 | 37 |
| One anchor, and no such shortcuts | 1.25 million | 7.6 | 29 |
| And dead shortcuts tried seldom. Chosen. | Not counted | 7.9 | 27 |

The counting itself cost about 4% in the middle three rows. The greatest gap was 46 ms with the shortcuts on leg 0, and 45 without.

- **Levelling dealt 1,200 phones to all five anchors.** It now begins at about 2,000 sessions in the federation. A floor for each anchor failed the test of the busiest anchor, at 1.47 times the mean.
- **Shortcuts joined every ground node to every other,** by two routes, and saved no feeder.
- **A plane that both ends had left was tried every second** for the rest of the call, and each try set off probes and reports.

What is left is the price of both legs down, and of leg 1 going twice. 765f78d lost 345 frames here. The last three rows lost 0, 0 and 3; those 3 were not traced.
`one-storm` gains nothing: 41.5 s and 10.3 frames a datagram, against 36.0 and 12.9.

## Probes that fed themselves

84 ground nodes on three processors took 40 imports for 25 s. This looked like a new fault, but 765f78d had it too.

| | datagrams | leaders announced | data written, MB |
|---|---|---|---|
| 765f78d | 7.4 million | 389 | 190 |
| Before | 7.4 million | 296 | 190 |
| After | 2.5 million | 150 | 448 |

Nineteen datagrams in twenty were probes, reports, searches or their relaying. A starved node waited a fixed 300 ms longer, which is too little for 7,000 pairs.
Its wait now grows for as long as it is starved, to 3 s, but only for peers that it sends no frames to. So calls fail over as before, and messages on a starved machine more slowly.

## Slow turns passed for thin links

A datagram is stamped when its turn begins and leaves when it ends. A busy machine therefore makes peaks of delay on every route, and any loss then made the way *crowded*:
leg 1 was shed for 20 s, and leg 0 kept to the link that was losing. The node's own longest recent turn is now taken off each peak.

| 26,000 phones, a dead leader, then a feeder that loses 30% | copies shed | frames lost | gap p99.9, ms | the phones' lag p99.9, ms |
|---|---|---|---|---|
| 765f78d | 0 | 0 | 34 | 17 |
| Before | 2,011,968 | 88,051 | 243 | 99 |
| After | 259,167 | 792 | 230 | 129 |

With 18,000 phones nothing was shed or lost even before. The gap that is left comes with the lab's phones falling behind, and was not mended.
The price: a node whose turns take 5 ms no longer sees a queue of 10 ms, which 765f78d never did.

Jitter on the links themselves still passes for crowding. `TestJitterIsNotTakenForCrowding` allows a sixth of the frames, and one of its seeds loses 15.5%, where two legs should lose about 1%.
