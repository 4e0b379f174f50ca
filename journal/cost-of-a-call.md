# What a call costs

**Problem.** On a dense shard a call cost all its nodes 0.60 ms of processor time a second. The aim was 0.30. A call is 200 copies a second at each hop, and a turn of a loop costs as much as 60 to 110 copies.

| change | kept | why |
|---|---|---|
| Turns lengthen with the load, from 1 ms to 3 ms at 40,000 packets a second | Yes | Fewer turns and fuller bundles. An idle node is as quick as before. |
| A settled call's frames use one record of 192 bytes, and a loan from its meter (701ada9) | Yes | It avoids the cache misses of the bearer and the meter. A test plays the same frames through both ways and compares. |
| That record also held the anchor's replica | No (a14dfaf) | Calls then stayed on a replica that had died. `TestLeadersThatDieOneAfterAnother` found it. |
| Yielding to the scheduler after each turn | No | It was taken out with other changes, and not measured apart. |

**Result.** 2,800 calls for 12 s, beside 765f78d on the same busy processors: 14.4 s of node CPU against 18.8 s. That is 0.43 ms against 0.565, so **the aim was missed**.

With a `bundle` of 4 ms, turns have nothing to gain. `rough-network` on four processors then cost 100 to 114 s against 93 to 103 s for 765f78d, and the lab's phones 56 to 61 s against 46 to 48 s.
That filled the processors, and it failed four runs of four where 765f78d passed. It passed on eight. The profile's excess is in collections, saved counts, and calls between phones.

**The price.** The delay's median rose from 32.7 to 37.1 ms, some of it in the lab's phones, whose turns lengthen too. The gap's median rose from 2.4 to about 5.2 ms.
Feeder bytes rose by 7 to 8%, which includes the stamps and acknowledgements that were added at the same time.

**Too early.** Turns first reached 3 ms at 40,000 packets a second, which is 600 calls on a shard. `single-faults` then missed its bound on delay: the p99 was 56 to 59 ms, against 55,
since a second leg has three hops and each waits. They now reach 3 ms at 400,000 for the whole node. With 300,000, the p99 was 53.3 ms and the gap's p99.9 28.8 ms, on busy processors.
The saving above was measured with the earlier setting, and at 2,800 calls most of it is given back.

The settled call's record is gone: see [one-way.md](one-way.md). [turns.md](turns.md) has today's turns.
