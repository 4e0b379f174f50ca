# Bug 1226: a bar that had been lifted dismissed a UE when its plane came back

**Found by** a model that tested the edges from outside.

**How it showed.** Cut a plane and its edge off from the ground for 13 s. Bar five connected UEs meanwhile, and unbar them a second later. When the cut ended all five got Deregistration Request with #7, and stayed off.

**Cause.** The core applies its feed in order, and tells the phone of each profile. A native phone goes on at the next one, but an edge acted at once, and a deregistration is final.

| option | verdict |
|---|---|
| The home drops superseded profiles from a feed | A feed's entries are numbered, and some are on their way. |
| The edge asks the home before it dismisses | A new message, and a bar would not end a UE whose edge cannot reach the home. |
| **A bar must stand for 500 ms** | Chosen. Packets stop at once, and an idle UE is paged at once. |

That left a feed whose backlog takes over 500 ms between the two entries, and a request that waits in SCTP during a cut of N2, as in bug 1104. No check before sending closes the second.

So the request is no longer final. It says "re-registration required" and has no cause, and the home refuses that registration if the bar still stands. The 500 ms stay, since they save the session.

**Cost.** One more registration for each barred UE, and for a roamer one more authentication at its partner. A UE learns its cause a registration later, so four tests were changed to accept that. One that hears of a lifted bar gets a new session, as it would have if the bar had come in time.

**Tests.** `TestABarThatIsLiftedAtOnceDismissesNobody`, and `TestAUEThatHearsOfItsBarAfterTheUnbarIsServedAgain`, whose two stories printed "it is left off, with 5GMM #7".

**Runs.** After the last fix, the case that first showed it was right three times with real processes, and so was its control.

## Roamers

A roamer's registration needs its partner, which may be away. So at first its Deregistration Request kept #13, and one that heard it after the unbar left the tracking area.
It is now told to register again like any other. While its partner is away it is told to try later, which is true and gives it no service, and it gets #13 when the partner is back. A late cause costs less than a wrong one.
