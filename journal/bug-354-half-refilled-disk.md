# Bug 354: a disk that was half refilled hid the loss of a majority

**Found by** a model that wrote spec/skips.pml, for the fix of [bug 304](bug-304-a-loss-that-only-a-gateway-saw.md).

**How it showed.** One disk is replaced, and more are lost before it has its copy. The shard should wait for `--accept-loss`. It went on at once, without committed entries and without a skip.
If both other disks were lost during the download of a snapshot, it went on with no state at all. This was shown in the replicas' own simulation, and not with real processes.

**Cause.** A disk was taken for empty only while it had no entry, and a shard for one that had run only if some log showed it.

**Fix.** An empty disk that decides to copy a log notes that it is being refilled, until that copy is whole. It says so in its answers. It counts as empty meanwhile, and shows that the shard has run.

**Cost.** A byte in an answer, and one more write in the recovery of an empty disk.

**Not covered.** A replica that has been cut off since the founding has no log and no such note. If both other disks are lost, the shard still takes itself for new.

**Tests.** `TestADiskThatIsHalfRefilledCountsAsEmpty`, and `spec/run skips REFILLING` and `HAS_RUN`.
