# Bug 1245: an election at the home hid the rest of an outage

**Found by** a model that tested the operator's tools from outside.

**How it showed.** A plane was dead for 50 s, and its subscriber's home was restarted after 4 s of that. The history said "1s or more", and had nothing for the last 40 s.

**Cause.** A leader watched only the cores that it had heard in its own term.

**Fix.** A new leader watches every core from its election, and gives each 3 s to find it. It marks an outage that began before its term. A reader joins that to one that the last leader left open.

**Failed try.** The first test passed without the fix. The simulation's two homes write one history, and only one had an election.

**Cost.** None.

**Test.** `TestAnOutageOutlastsAnElectionAtTheHome`. The case that showed it was then right three times, and so was its control.
