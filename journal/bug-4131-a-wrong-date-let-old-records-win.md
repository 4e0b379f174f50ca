# Bug 4131: under a wrong date, old records outranked those in use

**Found by** a model reader of the fix of 2400, which made a beginning's tenure the date. The promises let wall clocks jump.

**Fix.** Two members serve side by side only if one has begun afresh, and then the later beginning is the one in use. So from level 7 the records say when they began, on their own monotonic clock, and members and witnesses compare ages. Tenures decide only between equal or unknown ages. Records that began below level 7 have no age, and go by the date as before.

**Cost.** Up to 9 bytes in each status and question.

**Tests.** `TestAMemberThatReturnsWithOldRecordsRefusesNothingAndGivesWay` now sets the date an hour back. `spec/beginnings.pml` has the rule.
