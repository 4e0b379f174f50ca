# Bug 1562: a deletion and a power cut erased everybody's recent history

**Found by** a model that tested the fix of [bug 1445](bug-1445-erased-keys-stayed-on-disk.md) from outside.

**How it showed.** Delete a subscriber, and 15 s later kill and restart its home's three nodes. Another subscriber's history had 0 of its 6 events.

**Cause.** Histories are flushed once a minute, and the log's replay brings back the rest. A snapshot cut the log without waiting for a flush. That fix made one follow each erasure.

**Fix.** Every snapshot first waits for a checkpoint of the histories: a flush that also saves the open window of usage, as a clean stop does. That window stays on the disk until it ends. No format changes.

**Cost**, not measured. Each snapshot copies the open window under the store's lock, and writes its sums again. A hung history must not stop the log, so after 5 s the snapshot goes ahead with a warning. A kill can then leave a gap, which answers name.

**Tests.** With a checkpoint that does nothing, `TestAHistoryOutlastsAPowerCutAfterASnapshot` printed "the history has lost the subscriber's creation", and `TestUsageOutlastsAKillAfterACheckpoint` "it has 7 bytes of 10". A draft of the first timed out twice, since it forgot `ReplaceKeys`. The case passed 3 times of 3, and its control once.
