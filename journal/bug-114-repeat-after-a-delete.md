# Bug 114: a repeated request with a delete ran again

**Found by** a model testing release 0.4 from outside; which part it had was not recorded.

**How it showed.** Repeated with its `Idempotency-Key`, it undid a later bar and erased a top-up.

**Cause.** A shard knew a repeat by a hash of its content, which the API had altered by what then existed.

**Fix.** Each shard numbers a request's parts, and remembers which items each had. See [operators-changes-once.md](operators-changes-once.md) for the options. It took no further round trip. Bugs 155 and 156 were other ways to a second run.

**Test.** `TestARepeatChangesNothingThoughASubscriberHasGoneOrMoved`.
