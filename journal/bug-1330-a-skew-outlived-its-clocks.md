# Bug 1330: a logged skew outlived the clocks that it was measured on

**Found by** a model that read the fix of [bug 1261](bug-1261-a-cores-wrong-clocks.md), which caused it.

**How it showed.** In a Go test, a plane's clocks were 40 days out, and were set right. A new leader had no answer from the home yet, and its records were dated 40 days out the other way. The model had promised nothing for that time.

**Fix.** A leader with no answer keeps the skew only if its agreed time is within 10 s past the last entry's. Otherwise it goes by its own clocks until the home answers.
Always dropping the skew would misdate the usage of every election, and of a whole cut that began with one.

**Cost.** A shard that was idle, and whose clocks are still wrong, dates by those from an election until the home's answer.

A cut prolonged that time, until [every replica was given the home's](bug-1261-a-cores-wrong-clocks.md#an-election-or-a-restart-in-a-cut).
By reading, a skew also survives if clocks that were ahead are set right during a stop of just that length.

**Tests.** `TestALeaderWithNoAnswerKeepsASkewOnlyIfItsClocksHaveRunOn`, and the promise `no_worse` in `spec/skews.pml`.
