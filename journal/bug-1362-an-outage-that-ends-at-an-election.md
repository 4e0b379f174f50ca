# Bug 1362: an outage that ended just after an election was never closed

**Found by** a model that tried to break the fix of [1245](bug-1245-an-election-hides-an-outage.md).

**How it showed.** A plane came back within 3 s of an election at the home. Its outage, of up to 30 s, stayed at "1s or more".

**Cause.** A new leader recorded nothing of a core that it heard within those 3 s.

**Fix.** At level 5 it records when it first hears each core, as an outage of no length. A reader uses that only to end one that was left open.

**Failed try.** Two homes' marks, 33 ms apart, were at first joined into an outage.

**Cost.** One event for each core at each election.

**Test.** `TestAnOutageOutlastsAnElectionAtTheHome`.
