# Bug 4255: `notify` ignored a long `Retry-After`, or a date

**Found by** a model tester of clients and connectors.

**Cause.** A date was read as one second. A wait of over two minutes ended the round, and the next round had forgotten it.

**Fix.** Dates are read, and the sender makes no post until a long wait has ended.

**Cost.** A receiver can now hold its notices up for a day. A restart of the job forgets the wait.

**Test.** `TestALongRetryAfterOutlastsItsRound`.
