# Bug 288: a store that was refused took records all the same

**Found by.** A model testing the clients and connectors.

**How it showed.** The first export into A missed ground-2. A later one into B was refused for ground-1, but took ground-2's records and its cursor.

**Cause.** Each ledger was judged alone.

**Fix.** That of [bug 263](bug-263-new-store-after-restore.md): a new store is refused at every home if any that answers lists its consumer.

**Test.** `TestASecondStoreIsRefusedAtTheHomeThatTheFirstHasMissed`, in internal/operator/charging.
