# Bug 233: a repeat ran again at a subscriber's new home

**Found by** a model testing the clients and connectors.

**How it showed.** An unbar and a delete were done at one home, and the subscribers were created at another. After 66,000 changes at the first, their repeats lifted a bar and deleted a subscriber at the second.

**Cause.** Only the shard that took the write judged whether it might have forgotten. The former home, asked what it had done of the batch, said "nothing".

**Fix.** That question carries the request's age, and a shard whose memory is shorter says that it is in doubt.

**Cost.** None.

**Test.** `TestAShardDoubtsJustTheRequestsThatAreOlderThanItsMemory`.
