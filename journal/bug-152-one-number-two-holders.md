# Bug 152: one number had two holders

**Found by** a model testing the clients and connectors.

**How it showed.** Two requests raced for a number, and both stored it, in 20 of 20. A batch that restated a subscriber put back a number that had been ported meanwhile, in 8 of 12, and told nobody. A row that was refused for its plan made a later row `number_taken`.

**Cause.** Numbers were checked before and after the write, which could report a race but not prevent it. A number that seemed unchanged was not checked at all.

**Fix.** A number is claimed as an IMSI is, at every home shard. The home decides in its log whether a row changes the number, and so needs a claim. Rows of one batch that want a number go to one shard in a round, which gives it to the first that succeeds. The outcome `number_shared` is gone.

**Cost.** A log write at every home shard for each batch that gives a number.

**Test.** `TestOfTwoRacersOneGetsTheNumber`, `TestARestatedNumberIsNotPutBackAfterItWasPorted`, `TestRowsOfOneBatchCompeteInOrder`.
