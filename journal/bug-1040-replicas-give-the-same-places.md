# Bug 1040: at a peak of its measure, each replica gave the same places

**Found by** a model that put a loosened test back. `TestAProvedBudgetFollowsNoPeakAndGivesUpItsNewestCalls` had been widened from 105% of the budget to 110%, with no reason given. At 105% it failed: 951 calls on a budget of 927. With the peak twice as long, it had 1,341.

**Cause.** Replicas swap their counts only near a limit, and judged that by their latest measure. A proved budget rises slowly on purpose. So when the measure tripled, the reports stopped while the budget still bound, and each replica gave the room by counts that grew older and then lapsed.

**Fix.** A replica also reports while it is near the budget in force. That costs only those reports.

**Test.** That one, at 105% again.
