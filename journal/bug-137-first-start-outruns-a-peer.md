# Bugs 137 and 186: a first start outran a peer, and two recoveries never ended

**Found by** a model testing replicas and disks.

**How it showed.** Two empty nodes were given `--first-start` while the third was up, 25 ms away. They founded a second shard, the three logs differed in silence, and all was well (137).
With the flag left on, one empty node founded a shard with a peer that had recovered, and then hung for good. In a shard of five with one dead, a node that died as it was being given the leadership never recovered (186).

**Cause.** A majority of empty nodes founded the shard without waiting for the rest. A node that had the flag went on calling itself a founder after it had recovered.
And a suspect looked for a leader in the highest term that it knew, which was that of its own lost campaign.

**Fix.** A first start waits for every peer's answer. A node that recovers is no founder. A suspect looks for a leader with a quorum in that leader's term, and then adopts the highest as before.

**Other ways.** Waiting a few seconds for the third only moves the race. A random name for each founding would show the split, but after the second shard had confirmed changes.

**The simulation.** It draws everything from one random stream, so a founding that ends a millisecond later changes every run. Three scripted tests and a transcript then failed. They fail without this change too, on other seeds than those that they play: see [the entry on them](bug-245-bounds-that-hold-by-luck.md).
Writing the first term early did not keep the runs as they were. So the simulation, which knows that its shards are new, still founds on a majority, by `KnownNew`. The replica's own tests, and all tests with processes, found as a node does.

**Cost.** A shard cannot be founded while one of its nodes is away.

**Test.** `TestAFirstStartWaitsForEveryPeer`, `TestAFirstStartThatRecoveredFoundsNothing`, `TestOneOfFiveRecoversAfterALostCampaign`. `TestFirstStartInAnyOrder` lost its case of two nodes alone, which is now forbidden.
