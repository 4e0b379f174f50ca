# Bugs 941 to 943: rules of the audit that could not fail

**Found by** a model that read the judge against the promises.

| bug | the gap | now | test |
|---|---|---|---|
| 941 | One stall of the recorder, at any time, left the rules about the end of the run unjudged. | They are excused only if the roll call had no whole second with time to spare. | `TestOnlyAWantOfTimeInTheRollCallExcusesIt` |
| 942 | Any prepaid UE's PDU session could end. | Its balance must have been spent, by the record's own count. | `TestAPrepaidUEsSessionMayEndOnlyWhenItsBalanceIsSpent` |
| 942 | No rule demanded a rescue. | The record has the time of each announcement. A session must survive if its move was announced 2 s before its edge failed. | `TestASessionMayEndWithItsEdgeOnlyIfNoRescueWasDue` |
| 942 | A move with no overlap excused 5 s of silence. | It excuses 1 s. | `TestEveryRuleCanFail` |
| 942 | A call that never carried a frame was not judged. | Silence counts from a second after the attach. | The same |
| 943 | Every failure report was true if the receiver was deleted at any time. | It must have been deleted between the sending and the report. | The same |
| 943 | An account was not judged after an unanswered request. | That request may take effect once, or never. | `TestAnUnansweredRequestTakesEffectOnceOrNever` |

The judge's own sound story had a caller who never spoke, which the new rule found at once.

## Excuses that were taken back

[Each had followed a failing run.](audit-of-changes.md) The runs here had seed 7411, 1,100 phones and four processors, and the product of 0.6.0 at level 5.

| excuse | without it |
|---|---|
| A barred UE's address may go to another phone before the UE is told. | `edges` and `edge_cores` broke `one_holder`, 4 times and once: bug 995. |
| A cut counts as a death, and a plan's target may hold a UE's context. | `edge_cores` lost three sessions: bug 996. |
| No downlink is due after an edge's fault until the UE sends. | Four UEs had none for 5 to 14 s, on full processors: bug 997. |
| Texts may pass one another after any move with no handover. | No case in these runs |
| A cell turns back from a retiring core. | `shrinkage` passed once. What is left of [822](bug-822-retiring-a-core-drops-arrivals.md) can fail it. |
| A renounced owner may send until the new core's cut ends. | `cuts` passed once. Bug 426 can fail it, and is open again, with its argument that no fix exists. |

Two stay, because the old rules demanded what no network can do. A UE whose edge has forgotten it is not stranded until it tries to send. A UE that an empty pool kept waiting through the roll call cannot answer it.
