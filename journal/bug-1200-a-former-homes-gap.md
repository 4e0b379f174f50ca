# Bug 1200: a history named no gap of a former home

**Found by** a model that checked a record of the core from outside.

**How it showed.** A subscriber was topped up at ground-1, and `baton apply` moved it to ground-2. Ground-1's nodes were killed, and one came back with an empty disk. The history had no top-up and no gap.

**Cause.** A shard's gaps counted only if it was the present home, or had returned one of the subscriber's events. One that has lost them returns none.

**Fix.** The layout lists every move of slots, so the API replays those to find each shard that has held the subscriber's.

**Cost.** The layout has no dates. So a former home's gap is also named for a time after the subscriber had left it.

**Test.** `TestAHistoryNamesTheGapOfAFormerHome`. The case that showed it was then right three times, and so was its control.
