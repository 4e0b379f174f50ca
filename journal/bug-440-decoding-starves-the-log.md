# Bug 440: many large requests at once starve a node's control loop

**How it showed.** Once no log entry was long, 250 batches of 10,000 changes were sent at once to a home's leader, as one token may. Its shard elected another, and bars took 1.4 s.

**Cause.** Each body was decoded on a goroutine of its own, before any limit on batches. Go gave the control loop one share in 250 of the processors.

**Fix.** A body of over 16 KiB waits for a place once it has arrived, and leaves it before its handler begins. There is one place for every four processors.
A limit on whole requests would have let those that wait for a silent home keep out all others.

**Cost.** A large batch of bars waits its turn to be decoded too.

**Test.** `TestALargeBodyWaitsItsTurnToBeDecodedAndASmallOneDoesNot`.
