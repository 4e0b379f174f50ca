# Bug 866: a second change of a plan's day renewed everybody at once

**Found by** a model that tested plans and balances from outside, on real processes. The day went from the 1st to the 20th, and on the 10th of the next month to the 5th.

**Cause.** [Bug 770's fix](bug-770-earlier-day-renews-at-once.md) kept a month's first promise, though the first change had made the month longer.

**Fix.** At level 5 the promise is the later of the two. A log entry may look up no zone, so it compares days, and for one day in two zones it keeps both names. Two adjacent days in zones over 24 hours apart can still end a month up to two hours early.

**Test.** `TestNoChangeOfDayOrZoneEndsAMonthEarly`.
