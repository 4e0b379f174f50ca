# Bug 190: a silent home held up the others

**Found by** a model testing the clients and connectors.

**How it showed.** With one home down, 1,486 of 2,250 authentications for the other got 429. With the first core cut off, 12 of 12 commands for the second failed. An import that began while its home was down for 8 s never went on.

**Cause.** Three causes. Requests that waited 5 s for the dead home filled the token's 256 places. The CLI spent its 10 s on two nodes of the cut-off core. And a repeat was dated by a record of past counts that each replica kept in memory, so after a restart every repeat looked older than the shard's memory.

**Fix.** Once a home shard has answered nothing for 0.5 s, its core may hold only its share of a token's places, and further calls get 503 at once. After a 503 the CLI tries every other core before it gives up, and starts its next request elsewhere. A repeat is dated by a clock in the log: see bug 156.

**Cost.** During an election, a token with more than its share of requests for that home gets 503 for the excess after 0.5 s, where they used to wait.

**Test.** `TestRequestsForASilentHomeLeaveRoomForTheOthers`, `TestACoreThatIsCutOffIsAskedOnce`, `TestAShardDoubtsJustTheRequestsThatAreOlderThanItsMemory`.
