# Bug 1118: a PUT of a plan and a balance left another balance than it gave

**Found by** a model that tried to break the fix of bug 865. A figure of 12 GB left 2 GB, or 22 GB.

**Cause.** The figure was split by the old plan's month, which the same request then replaced.

**Fix.** At level 5 a balance that replaces another is judged on a copy of the parts that has the new plan's month. So `balance_too_low` still comes before anything has changed.

**Test.** `TestAPutOfAPlanAndABalanceIsOneChange`.
