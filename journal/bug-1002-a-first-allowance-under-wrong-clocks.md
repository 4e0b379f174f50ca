# Bug 1002: a plan that began while clocks were ahead renewed nobody until that date

**Found by** the model that designed [allowances](allowances.md), which left it. Shown in a Go test.

**Cause.** A plan begins no month from before all that it has begun.

**Fix.** At level 5, a month that is two or more before all of those is listed as begun, and renews nobody. The next one is then due. To renew at once would have given two extra allowances whenever clocks fell far behind for a moment.
A month that is only one before is what a later renewal day gives, so clocks that were one month ahead still make one allowance last for two.

**Test.** `TestAPlanThatBeganUnderWrongClocksRenewsOnceForEachMonth`.
