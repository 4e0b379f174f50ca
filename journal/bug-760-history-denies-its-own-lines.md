# Bug 760: a history denied its own earliest lines

**Found by** a model that killed each replica of a home in turn. The history then said "Nothing is kept from before T", beneath lines from before T.

**Cause.** `kept_since` is where the first span begins that some replica has whole. A killed replica has written its events, but not the usage that it was summing, so it claims no span for them.
And `kept_since` is the latest of all the subscriber's homes, so after a move to a new shard all the old home's lines are before it. The time was right, and the sentence claimed too much.

**Fix.** The command, the console and the API's description say that earlier events may be missing.
To move the time back to the earliest line would claim that all is there from then on. To call it a gap only if a line is before it would make one page of a history contradict the next.

**Test.** `TestAHistoryDoesNotDenyItsEarliestLines`.
