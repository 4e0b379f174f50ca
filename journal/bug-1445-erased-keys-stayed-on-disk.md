# Bug 1445: a deleted or moved subscriber's keys stayed on disk

**Found by** a model that tested the operator's tools from outside. 0.6.0 has it too.

**How it showed.** A subscriber was moved to another home, and deleted. After a restart, each ground node's own storage key still opened a record with its K and OPc.

**Cause.** There were three. An entry stays until a snapshot, which only the log's size brought about. Pebble deletes an entry by a tombstone, and rewrites its file at no set time. And it keeps up to nine old write-ahead logs, to use them again.

**Fix.** A home says when it has erased, replaced or given away keys. Each replica then takes a snapshot, after 5 s and 10 s more for each MB of its last, and up to half as long again so that they take turns. After any snapshot, and at a start, the store compacts the deleted entries. Old write-ahead logs are deleted. No format changes, so it needs no level.

| option | verdict |
|---|---|
| A snapshot every day | Simpler, but every idle shard pays, and a key stays for a day. |
| A snapshot at each erasure | A replica applies nothing meanwhile, so deletions would hold up a large home's handovers. |
| Empty the old write-ahead logs | It races with Pebble's reuse of them. |

**Cost.** Pebble has no option against reuse, so the store's cleaner embeds its archiving one. In three runs on busy processors, 5,000 commits of 100 bytes, one at a time, took 2.1 to 2.5 s before and 1.8 to 2.4 s after. With 64 kB and 32 at a time they took 4.1 to 5.2 s, and 4.4 to 6.0 s. A disk on which a growing file is slow to sync may pay more. `TestPowerCutAtEveryOperation` takes three times as long.
A deleted file's blocks are not overwritten, and backups and stopped nodes keep what they have.

**Tests.** Without the fix, `TestAnEntryLeavesTheDiskOnceASnapshotHasReplacedIt` printed "302168 bytes are left", and `TestASnapshotSoonFollowsTheErasureOfKeys` "request 1 is followed by 0 snapshots".
