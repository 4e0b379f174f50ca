# Bug 194: `baton phone` ended its own session every second

**Found by** two models, testing owners and bills, and a checked record under load.

**How it showed.** The network ended a session once, and the next attach was quick. From then on the phone lost its session every second, for ever.

**Cause.** Two layers each attached again. The beam does so at once when it hears that its session has gone. The tunnel did so too, a second after any `Ended` event. An attach
ends the session that the phone has, which is an `Ended` event, which set the timer again. It was hidden whenever the beam's attach took over a second.

**Fix.** The tunnel's timer is deleted. Every `Ended` that the user did not ask for comes from `startAfresh`, which attaches. Attaching from the tunnel only while the beam is idle was
considered, and would have kept two owners of one job. It costs nothing.

**Test.** `TestAPhoneKeepsTheSessionThatFollowsOneThatEnded`, with real processes. Without the fix it loses three sessions in 2.5 s.
