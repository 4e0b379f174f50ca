# Bug 926: a refusal long ago dropped a later call

**Found by** a model that tested calls from outside. Six phones were refused, a node restarted, and the six later got through. When that node died, two of them were silent for 6 s.

**Cause.** The replica that refuses a call tells its siblings, and takes that back when it admits the next. After a restart it knew of nothing to take back. The siblings let a refusal lapse for the second leg, but not when they asked whether a call was new. So at a failover they took an established call for a new one, at a full shard.

**Fix.** One function says whether a refusal holds, and it lapses after 5 s for every purpose. A phone that really was refused marks its next try as new anyway.

**Cost.** `calls_refused` counts a phone again if it was quiet for 5 s between two refusals.

**Test.** `TestARefusalLapses`.
