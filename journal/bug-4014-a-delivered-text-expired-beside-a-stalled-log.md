# Bug 4014: a delivered text was reported as expired while a plane's log stood still

**Found by** a model tester of texts. A code with a validity of 5 s reached its phone at a plane that could commit nothing for 18 s. Its sender was told `expired`. 0.7.0 was right.

**Cause.** Level 6 sent a phone's acknowledgement only through the plane's log, so that it outlasts a cut. Deliveries need no log, so they went on while their answers could not.

**Fix.** The acknowledgement also goes home from memory. The home takes either first, and the second changes nothing. An edge sends nothing after a refused letter until the home has dropped that, so no acknowledgement can overtake a refusal.

**Rejected.** Sending from memory only once the log seems to stand still leaves a window at the stall's start.

**Cost.** One more small message, and up to one more command at the home, for each delivery. No format changes.

**Test.** `TestATextIsReportedAsDeliveredWhileALogStandsStill`.

**Runs.** Its outside case was right in its one run.
