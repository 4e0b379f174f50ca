# Bug 211: small reports that were not true

**Found by** two models, one testing owners and bills and one following a newcomer's path.

| how it showed | cause | fix, and its cost | test |
|---|---|---|---|
| An export was whole only 8 s after a phone detached. | Uplink to another phone is billed from the receiver's count. A receiver that was busy kept its reports for the usual 10 s. | Once a second, where it would write a draft, a replica looks whether a count of some sender is the same in the last two reports. If so it saves the reading. A phone with sparse senders may now cost a reading a second, and not one in ten. | `TestABusyPhonesCountOfASenderIsSavedOnceItStopsGrowing` |
| A killed `lab sweep --binary` left its whole federation running. | Every child of the lab died with its parent, but for that one. | It gets the same `Pdeathsig`. | `TestNoProcessOutlivesASweepOfAnotherRelease` |
| `sky report` passed a sky, and failed the same sky 12 s later. | It looked for a path to the ground once a minute. | A path has a margin, the least of its links'. The search that finds a link's outages, by stepping no further than the margin allows, now follows the best path's. A day of the shipped skies takes 12 to 120 ms more. | `TestASurveyFindsAnIsolationBetweenTwoLooks`, `TestIsolationsAreWhenNoRelayLeadsDown` |
| `subscriber show` of nobody exited 2, as in an outage. | Every answer but success was an error. | A `show` that is told "there is none" exits 1. A change to nobody is still an error. | `TestProvisioning` |
| An AUTS that came over 10 s after its vector lowered no SQN. | Vectors for other cores had the radio's lifetime, and an AMF tries for 30 s. | They last 40 s, as Nausf's challenges do. The leader remembers up to four times as many. | `TestTheAUTSOfAnAMFsLastTryCounts` |

The empty confirmation was fixed with [bug 171](bug-171-revoked-sim-confirmed.md).

**A failed try.** The first rule for the export looked at every receipt, also those that a phone repeats of its own uplink. They rise in steps, so a cut-off plane
queued 77 records where 20 are allowed, and `TestUnbilledUsageGrowsWithTimeAndNotWithTraffic` failed.

**Considered.** For the export, the sender's core could tell each receiver's that it has gone. That is a new message which can be lost, and a count that stands still says enough.
For the AUTS, a RAND that carried a MAC of its SQN would need no memory and would outlast an election. It changes what a logged request answers, so it was not tried.

**Left as they are.**
- A bill can be 4% above an interface's counters. The kernel joins TCP segments and counts one header for them, and the radio carried each segment with its own. The bill is right, and `docs/reference/applications.md` now says which bytes it means.

**Retired gateway nodes** seemed to use up a core's seven places for good. A packet's stamp and the mesh's tables have room for no more lines, so a longer list would change the wire.
But a retired line can be given to a new node, as a stopped node can be moved: with real processes under 90 calls that lost no frame. The fault was that neither the refusal of an eighth line nor the manual said so. Both now do, at no cost.
`TestRetiredGatewayNodesLeaveRoomForOthers` and the last step of `TestGatewayNodesShareARouteAndComeAndGoUnderCalls` show it. The earlier test demanded an eighth line.
