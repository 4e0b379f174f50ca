# Bug 1426: a switch-off that crossed Handover Command left its session open

**Found by** a model that tested the clients and connectors from outside.

**How it showed.** Over a radio of 15 ms, ten UEs were switched off just as their gNB asked for a handover. All still had a session 25 s later.

**Cause.** That of [bug 1420](bug-1420-an-rp-ack-crosses-a-handover.md). A UE never repeats a switch-off.

**Fix.** The source acts on it: it cancels the handover, and ends the session.

**Cost.** None.

**Test.** `TestASwitchOffThatCrossesHandoverCommandEndsTheSession`. Without the fix it printed "not within 5s: the session ends, with a delay of 7ms".

**Runs.** Its case was right three times on real processes, and so was its control.
