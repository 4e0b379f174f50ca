# Bug 1300: a call that changed replicas left its place free for a moment

**Found by** `TestAFullShardKeepsItsCallsThroughANodesDeathAndReturn`, when other changes dealt its seeds anew. A shard with a budget of 12 had 13 or 14 calls. The build before those changes failed 4 seeds of 36 in the same way.

**Cause.** When a replica returns, its calls go back to it. The old replica frees each place at once, and counts it again only with the sibling's next report. A call that dialled in between was admitted.

**Fix.** A shard stays full for 130 ms after its calls were last at its budget. The test failed 8 seeds of 20 before, and none of those after.

**Cost.** A place that comes free is given out that much later.
