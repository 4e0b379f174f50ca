# Bug 156: a late unbar undid a later bar

**Found by** a model testing the manual's own caveats.

**How it showed.** An unbar with an `Idempotency-Key` was repeated after 66,000 authentication vectors, which took under a minute, and lifted 10 bars of 10. Unbars that had waited 30 s in the sockets of a paused node lifted 20 of 20.

**Cause.** All operations shared one memory of 65,536 names, and a key with no `Idempotency-Age` was taken to be new. And a request had no deadline: each call to a shard got 5 s from when the node came to it.

**Fix.** Operations with a key have a memory of their own, of 524,288, with the time of each. A key with no age is taken to be up to 10 minutes old, and a shard whose memory is shorter answers 503. The time is a sum of intervals that leaders have measured, kept in the log, so it survives restarts and is never fast.

A request gets its deadline when it arrives, and the shard's leader checks it by its own wall clock, which the API has read with the count of operations. A node knows of its own pause by a pulse every 100 ms, and dates what it reads in the next 2 s to the start of the pause.

**Other ways.** Keeping every key for a day would take 432 million names at one token's limit. `TCP_INFO` gives the age of a socket's last byte, but on HTTP/2 that is not the age of the request. A machine that is frozen with its clock, or a proxy that holds a request, is still beyond the deadline: only `Idempotency-Age` could tell.

**Cost.** Up to about 50 MB at a home shard. A change that cannot begin within 5 s gets 503. For 2 s after a pause of over 5 s, a node refuses new changes too.

**Test.** `TestChangesWithoutAKeyDoNotCrowdOutOneThatHasOne`, `TestAChangeDoesNotBeginAfterItsDeadline`, `TestAChangeThatWaitedAtAPausedNodeIsNotMade`.
