# Bug 206: the lab passed what never finished, or never happened

**Found by.** A model following a newcomer's path.

**How it showed.** A reshape that never ended met a bound of 3 s. A kill that was to follow a move never struck. 92 of 102 phones never attached, and every
attach met its 2 s.

**Cause.** A distribution has only what finished. The end of `run_for` cancelled a waiting trigger like any other task.

**Fix.** An upper bound on attaches or reshapes fails if one never finished. An attach counts once it has waited a second, unless the phone is barred, and a
pass names such phones. A trigger that has not fired by the end fails the run.

**Tried or weighed, and left.** Refusing every window that outlasts `run_for` would refuse good scenarios, whose faults strike early in it. Adding the waits so
far to the distributions would still pass one that began just before the end.

**Test.** `TestWhatNeverFinishedMeetsNoUpperBound` in internal/verify/lab/check, and `TestAFaultThatNeverStrikesFailsTheRun` in internal/verify/lab.

**A second reading** found one more way to pass. A quantile of no samples reads as zero, so a run with no call and no bar held its bounds on the voice gap and on revocation.
Such a bound now fails, at no cost: `TestABoundOnAQuantileNeedsASample`.
