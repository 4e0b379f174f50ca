# Bug 1310: a phone that has not heard of a shard's removal is not handed over

**Found by** the model that made the loosened checks strict again. The test had been dropped before 0.6.0.

**How it shows.** A plane of two shards loses one, and no new file reaches six calling phones. Three of them are not handed over to it.

**Cause.** A phone tries the target's radio, and listens for its beacons, at the shard that its own file names. Only a phone that searches turns to another.

**Fix.** A phone whose ping goes unanswered also pings the target's other shards. If one answers, and it has no other target, it asks to move *untried* when it would otherwise ask for a surrender. Its source knows the real shard, and releases it on a proof of that shard's radio, as it does a phone that must retune.

Having the serving core name the shard would need a new signal. Taking a sibling's answer for a proof would send calls to a shard whose own radios are dead.

**Cost.** A ping to each other shard with each repeated trial. Such a phone moves late in its window. Phones of 0.6.0 still resume.

**Test.** `TestACallIsHandedOverThoughItsPhoneHasNotHeardOfAShardsRemoval`, which passed 8 seeds of 8.
