# Bug 224: a restore forgot the billing consumers

**Found by.** A model testing the unreleased named consumers through a restore.

**How it showed.** Two consumers exported. After a restore the first to run took the new records, and the home dropped them. The second exited 0 without 2,400
of 4,800 bytes.

**Cause.** A new ledger knew no consumer, and a store took a ledger that was new to it up wherever its cursor stood.

**Fix.** A backup lists the consumers, and a restore gives each a reserved cursor at every home before any opens. A reserved cursor holds records like any
other, but says that nothing was taken yet, so a store may begin there. A store that has served an earlier federation, and finds that a new ledger has dropped
records, names the gap and stops.

**Tried or weighed, and left.** Ordinary cursors at 0 need no new state, but a store with no position could not tell them from one that has run elsewhere.

**Cost.** A consumer that has stopped for good comes back with a restore, until `billing forget`.

**Test.** `TestARestoredFederationKeepsRecordsForEveryConsumer`, in test/operator.
