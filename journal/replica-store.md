# The log in Pebble, and snapshots beside it

**Snapshots are files.** Pebble has one write-ahead log, so a 1 GiB snapshot written through it would stand in front of every
append. A second goroutine writes it to a file and syncs every 4 MiB. Meanwhile log writes take 0.3 ms at the median and
20 ms at worst (`BenchmarkAppendDuringSnapshot`). No snapshot is kept in memory: a source takes a fresh one when a peer pulls.

**Two faults in the first version,** both found by failing or cutting the power at every file operation:

- It caught Pebble's panics to report a failed write. When a write fails while Pebble 2.1.7 rotates its log, the panic unlocks
  an unlocked mutex, which kills the process with a stack trace and cannot be caught. Now the file system given to Pebble
  reports the first failure and never returns from that call, and the node exits with the cause.
- Pebble creates a manifest and the marker that names it, and syncs the directory only after both. On its own crashable file
  system a power cut kept the marker alone, and the store would not open. The directory is now synced in between.

**Compaction.** Most entries are deleted soon after they are written, so rewriting them is waste. With 64 KiB entries:

| `L0CompactionThreshold` | throughput, two runs | on disk after writing 275 MiB |
|---|---|---|
| 4, the default | 149 and 152 MB/s | 33 MiB |
| 12, chosen | 168 and 178 MB/s | 33 to 50 MiB |

**Nonces.** Random GCM nonces allow 2^32 records under one key, which is 25 days at 2,000 records a second, and a counter on
the disk would roll back with an old disk. So each start derives fresh keys from random salts, at 16 bytes a record.
