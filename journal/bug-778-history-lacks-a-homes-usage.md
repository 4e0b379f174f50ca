# Bug 778: a history lacked some usage after a rehoming

**Found by** [comparing a roamer's history with its bill](check-where-features-meet.md). It had sent 32 kB, and the history said 27.

**Cause.** Replicas' sums of one window and epoch are copies, and a reader takes the greatest. A rehoming keeps the epoch, so two homes' sums were taken for copies too.

**Fix.** Each home's sum is a line of its own. Adding them up would date the taker's bytes before the move, and a page that ends between the two would then lose them. Other events are still merged across homes.

**Test.** `TestEachHomesUsageIsInAHistoryOnce`.
