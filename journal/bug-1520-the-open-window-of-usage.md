# Bug 1520: the open window of usage was in no snapshot

**Problem.** A history sums usage over five minutes, as the log adds records to the ledger. A replica that started from a snapshot in mid-window summed only the rest. If all three did so within one window, nobody had the whole: [bug 1452](bug-1452-moving-a-homes-nodes-lost-its-histories.md) left that.

**Fix.** From level 6 a snapshot ends with the open window, and the position in the ledger up to which that has summed. A replica whose own window lacks records takes it, and its log adds the rest. A restart already worked so, from the store's own checkpoint.

| option | against it |
|---|---|
| Sum again from the ledger | Billing may have taken the window's first records. |
| Add a peer's sums to one's own | The peer's run past the snapshot, and a sum cannot be cut at a position. |
| Keep the sums in the state machine | Below level 6 the store must still keep and checkpoint its own, so each record would be summed twice, in twice the memory. Readers would also need a lock on replicated state. |

**Cost.** About 35 bytes of snapshot for each subscriber and epoch with usage in the window, by the encoding; it was not measured under load. That part of a snapshot is not the same on every replica, since its order is a map's, and no rule reads it.

**Left.** A snapshot has no window if its replica keeps no histories, or could not open them. The new replica then names the gap, as before.

**Tests.** `TestAWindowOfUsageOutlastsEveryDisk` empties the history before each of three records. Without `TakeWindow` it printed `the history has 1 s of 2 calls of 1 s`. `TestAReplicaThatStartsEmptyWithinAWindowGetsItsWholeUsage` tries each position of a snapshot.
