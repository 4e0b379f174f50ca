# Bug 911: stand-ins were lent twice, or sought at a dead home

**Found by** a model that tested emergency calls from outside.

**How it showed.** Of 300 UEs with no SIM that dialled at once, some were registered and then thrown out. With one of two homes dead, callers waited 10 to 45 s.

**Causes, and fixes.**

- The home's leader lent a stand-in if the applied state had no session for it. Two answers within one log write both passed, and the second attach displaced the first. The leader now also counts the session that it has proposed. No log entry changes.
- The edge drew at random, and gave each draw 10 s. It now passes over stand-ins whose home it does not hear, and gives a draw 3 s.
- It drew with replacement, so 16 tries missed the last free one of ten 19% of the time. A test of that had passed by its seed. A registration now walks the block with a random stride, and meets no stand-in twice.

A stride of one was not taken: taken stand-ins would form runs, and a caller that began in one would use up its tries there.

**Cost.** A home that needs over 3 s for two round trips and a log write lends nothing.

**Tests.** `TestCallersWhoDialAtOnceTakeNobodysStandIn` and `TestStandInsComeFromALivingHome`.
