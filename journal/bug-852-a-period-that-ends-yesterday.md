# Bug 852: a period that ends later today was refused

**Found by** a model that followed the guide to complaints. At 22:37, `baton subscriber history … --since 22:00 --until 23:05` said that `since` must be before `until`.

**Cause.** A time of day is read as the latest such time, so 23:05 was yesterday's.

**Fix.** An `--until` with no date that would precede `--since` is taken a day later. Always taking it for today's would have broken `--since 23:00 --until 23:05`, which at 22:37 rightly means yesterday.

**Test.** `TestAPeriodMayEndLaterToday`.
