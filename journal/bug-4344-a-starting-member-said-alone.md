# Bug 4344: a member that was starting said that it was alone

**Found by** a model tester, in five starts of five. For a moment `/role` answered `alone` beside a partner that served.

**Cause.** That was the answer of any process with no standing in a pair, which a member has only once its gate runs.

**Fix.** Until it serves, such a process is `waiting`. That costs nothing.

**Test.** `TestAProcessThatIsStartingDoesNotSayThatItServes`.
