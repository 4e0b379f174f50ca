# A week of each subscriber's history

**The problem.** Nothing could say why a call had dropped. A session kept its last four moves, and none after a detach. Gateways counted drops, but not whose.

## Who sees a silence

| witness | sees | misses |
|---|---|---|
| The serving core | Its own refusals | Everything when it is dead. Each replica carries only one leg. |
| The gateway | Every gap in the uplink, also of a phone that never returns | The downlink, calls between phones, and the cause |
| The phone, or the edge that plays it | The downlink, and most causes | Nothing reaches the home until it is served again. A dead plane and a cut radio are alike to it. |
| The home | A core that stops asking for its lease, which it does every 300 ms | Calls |

No one of them is enough, so the last three are joined when the history is read, and nothing is decided when it is written. A phone's "my core was silent" is `core_down` if a home had an outage of that core at the time, and otherwise `radio`.

From level 6 the core [is a witness too](histories-say-what-was-witnessed.md).

`baton lab run --complaints` holds the result against what the lab's phones and far ends heard.

| run | drops found | missed | false |
|---|---|---|---|
| `complaints`, native phones | 130: 50 radio, 50 core_down, 30 no_credit | 0 | 0 |
| The same with standard UEs, at first | 120, of which the 30 without credit were `unheard` | 10 | 0 |
| The same, now | 130 | 0 | 0 |
| `isolation`, 1,600 phones | 70 cut_off | 0 | 0 |
| `fade-while-cut-off` | 100 core_down | 0 | 0 |
| `last-credit-in-a-move` | 360 no_credit | 0 | 0 |
| `bad-day` and `lost-satellite`, 1,500 phones | 3 and 1 barred | 0 | 0 |
| `source-radio-dies`, `gateway-nodes` | 0 | 0 | 0 |

Two guesses about UEs were wrong.

- The phone found a cause when it was next given a frame. But an edge ends the PDU session of a UE without credit, so no frame follows. It now reports when it is told of the credit.
- A pause counted only if the far end talked on. Two UEs in one cell lose their radio together. An edge numbers the frames itself, so none is missing either. A call that stops both ways and resumes within 3 s now counts. A longer one cannot be told from a new call without reading RTP, or the gNB's cause for a release. That is left.

A replica that was paused reads a report late, and would date it late, which makes a second drop. So each report bears a serial, and the earliest date wins.

## Where it is kept

| option | against it |
|---|---|
| In the log | A week is 6 GB a shard, in every snapshot. |
| At the serving cores, gathered by the reader | A dead plane takes its part with it, and each read crosses 40 feeders. |
| A service of its own | Another process to run, and each handover would send one more message. |
| **At each replica of the home** | Three copies. But they apply every move anyway, so a storm sends nothing more, and one lost disk loses nothing. |

Three lost disks in turn lost everything, until replicas learnt to [copy what they lack](bug-1452-moving-a-homes-nodes-lost-its-histories.md).

The reader asks every replica of every home. So a subscriber that moves to another home needs nothing moved, and a home with no leader still answers. That is 72 small requests for Tidewater.

Pebble was already a dependency. A key for each event was not built: it would write each move three times through a memtable and its compactions, and show IMSIs in clear. Events are packed by hour and by one of 512 buckets, and each minute's are sealed as one value.
A week of the busiest shard takes 5.9 GB, and reading one subscriber's scans 11 MB of it in 74 ms.

Usage would have been most of the disk, at a record in 10 s. Replicas cannot each sum as they please, or their sums could not be merged. So the log's time ends each window of five minutes, and a reader takes the greatest of the replicas' sums.

## What it costs

`one-storm` for 16 s, old and new in turn, on a machine with other load. Each pair is the nodes' and the crowds' processor seconds.

| | 1 | 2 | 3 |
|---|---|---|---|
| Without | 27.8, 14.0 | 30.4, 15.4 | 23.8, 12.3 |
| With | 29.2, 15.0 | 27.5, 14.3 | 29.3, 15.0 |

The mean is 4.8% higher, and so is the crowds' by 6%, while one build's runs differ by 28%. Per second of the crowds', the nodes take 1.97 without and 1.94 with. So these runs cannot resolve 3%.
Profiles of a 65 s run can: the new code has 0.79 s of the nodes' 92.2, all of it at the homes, which took 34.7. That leaves out Pebble's compactions, of which a minute has none. Filling a whole week, with them, took 272 s.

## Addresses

Who had an address must be exact. A new kind of charging record would have given that for nothing, but the last release's consumers would bill it, and exported records leave the home. So assignments have a register of their own in the replicated state, in pages that wait on the disk as the ledger's do.

It has 64 lanes by address, so a search reads a sixty-fourth. When a page expires, the records of sessions that still live are added again, so no index of live addresses is needed. Sessions from before level 4 are entered 256 subscribers to a log entry.
A record has a kind, a core and a cell, which is what an emergency use will need.
