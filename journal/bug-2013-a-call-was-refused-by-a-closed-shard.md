# Bug 2013: a call was refused by a shard that had just been replaced

**Found by** the audit's `shrinkage`, at seed 73519, in the run that was to check the fix of [1813](bug-1813-the-audit-routed-by-its-first-file.md). Calls were silent for 2.2 s, with the processors never full.

**Cause.** A cell moved with no overlap to a core whose only shard had just closed. Its phones' file had the successor only as announced, since `baton apply` waits for them to learn no more than that.
A handover is sent to the right shard by its source. But these phones had to resume, so they asked the closed shard until the audit gave them the next file. A real phone gets none until it is served.

**Fix.** A phone that is refused as draining, by a shard that its file marks for retirement, turns to one that stays. No message changes.

**What is left.** A phone that attaches with such a file still asks the closed shard. [Changes](../docs/reference/changes.md) says that it needs a recent file.

**Test.** `TestACallResumesAtAShardThatItsPhoneKnowsOnlyAsAnnounced`, in which the call was silent to its end. With both fixes, `shrinkage` passed its one run at that seed.
