# Bug 1310: a phone that has not heard of a shard's removal is not handed over

**Found by** the model that made the loosened checks strict again. The test had been dropped before 0.6.0.

**How it shows.** A plane of two shards loses one, and no new file reaches six calling phones. Three of them are not handed over to it.

**Cause.** A phone tries the target's radio, and listens for its beacons, at the shard that its own file names. Only a phone that searches turns to another.

**Not fixed, and nothing was tried.** A removal takes over 10 s, and a served phone asks for the file every 5 s. A fix would have the serving core name the target's shard to the phone.

**Test.** `TestACallIsHandedOverThoughItsPhoneHasNotHeardOfAShardsRemoval`, which is expected to fail.
