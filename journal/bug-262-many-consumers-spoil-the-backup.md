# Bug 262: a backup with many consumers never restored

**Found by.** A model that reviewed the fixes to billing and backups. The fix of bug 224 caused it.

**How it showed.** Each of 18 home shards had one consumer under a name of its own. `backup` exited 0, and every `restore` exited 2: a ledger has 16 at most.

**Cause.** The backup had one list of names, and the restore reserved all of them in each ledger. A round of `export` did the same, and would have failed too.

**Fix.** A backup lists the consumers of each shard. A shard that only the new federation has gets those that all the old ones had. A round reserves the other
ledgers' consumers only where they fit beside its own.

**Tried or weighed, and left.** A higher limit only moves the failure. Reserving until the ledger is full would leave no room for the real consumer.

**Cost.** The list in `contents.json` changed its form. No release had it.

**Test.** `TestABackupWithManyConsumersRestores`, in test/operator.
