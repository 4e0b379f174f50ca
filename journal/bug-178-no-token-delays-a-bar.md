# Bug 178: a client with no token could delay a bar

**Found by** two models, reviewing the guards, and trying public bug reports on Baton.

**How it showed.** 3,000 `/readyz` a second beside 100,000 sessions caused elections, failed bars and dropped calls. 2,048 idle connections at each ground node kept the operator out.

**Cause.** Each status walked every session on the control loop, and each request queued one. The listener stopped accepting at its limit.

**Fix.** The count of sessions by phase rests for 1 µs a session between walks, which bounds it to about 1% of the loop whoever asks, a reader included. Counting at each change of phase was rejected:
phases change in many places, and a missed one would be a wrong figure for good. All `/readyz` that are under way share one question. A new connection closes the one that has gone longest without a token's request.

The fault's third part, a flood of recorded attaches on thin links, is not covered by these.

**Cost.** The figures of sessions can be 0.1 s old for every 100,000.

**Test.** `TestACensusWalksTheSessionsForAHundredthOfTheTime` and `TestAnIdleConnectionGivesWayAndOneInUseDoesNot`.
