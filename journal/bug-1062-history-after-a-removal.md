# Bug 1062: a history did not say that it lacked a removed shard's events

**Found by** a model that read the code. It was first written down as a limit.

**How it showed.** After `baton apply --remove`, a subscriber's history lacked all that its former home had recorded, and named no gap.

**Cause.** A reader asks the homes of the federation file, and nothing was left there of one that had gone.

**Fix.** The layout lists each removed home with the time of its removal, as `removed_homes`. Every answer names the time before that as a gap of that home. Having the other homes record the removal would miss a replica that was down, and a store that is deleted.

**Cost.** For a week the gap is also named for subscribers that were never there. The key needs level 5, so a removal from before that is not named.

**Test.** `TestAGroundCoreIsRetiredAndThenRemoved`.
