# Bug 258: a row that restated a number wrote under another row's claim

**Found by** a model reviewing the fixes of the API.

**How it showed.** A batch named one number for two subscribers, and its holder gave it up meanwhile. Both rows got it, in 110 of 150 races.

**Cause.** One row claimed the number at every shard. The other seemed only to restate it, so it did not wait, and its shard saw a valid claim. The model has a ballot write at one home only, which the code did not ensure.

**Fix.** Any row with a number waits if that has gone to another shard in this round.

**Cost.** A further round for such a batch.

**Test.** `TestARowThatRestatesANumberDoesNotWriteUnderAnotherRowsClaim`.
