# Bug 581: a cut-off core's beacon outgrows a datagram, and its nodes panic

**Found by** working out what grows with the federation. A beacon listed every lost home and anchor, and the radio's writer panics past 1,422 bytes. A plane that lost its feeders among about 230 ground shards would have lost all its nodes.

| option | outcome |
|---|---|
| Cut the lists short | A phone would take a cut-off core for a refuge. It is what phones of level 3 get, past 100 shards. |
| A bit for each ground shard | 30 bytes for 240, and exact. But its meaning depends on the revision, and a phone's may be behind. |
| Runs of shard ids, after the beacon's end | Chosen. Losses come by whole cores, so one run is usual. Past 12 runs the last takes in shards that are not lost, which at worst keeps a call off a refuge. |

A phone shows that it reads runs by a byte of its LISTEN that was padding.

**Test.** `TestABeaconFitsADatagramHoweverManyShardsAreLost`.
