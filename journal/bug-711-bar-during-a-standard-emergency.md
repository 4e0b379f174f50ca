# Bug 711: a bar during a standard UE's emergency call never deregistered it

**How it showed.** `scenarios/emergency.yaml` with `access: nr` broke `revocation` for all 10 UEs that were barred during their calls. The lab took a standard UE's bar to have had effect only once the UE was deregistered.

**Two causes.**

- The checker demanded a deregistration within 5 s, which would drop the emergency call. The record showed that each core had the bar in time.
- The edge put the deregistration off, and nothing brought it back. It looked again only at the UE's next procedure. The last of those, the removal of the voice flow, comes 10 to 20 s after the call, and an emergency lasts for 30 s. So the UE stayed registered, with an address and no service, and was never told why. The scenario is too short to show that; it was found while stating what the checker should demand.

| option | verdict |
|---|---|
| Tell the UE at once, by Configuration Update Command, that it is registered for emergency only | It would release its usual PDU session, which may be the one that carries the call. |
| Excuse UEs in emergency groups | That would have hidden the second cause. |
| **Judge the two halves apart** | Chosen. The core must have the bar within 5 s and carry nothing else, as for a native phone. The deregistration is due within 5 s of the emergency's end. |

The edge now looks at such a UE every second.

**What the lab does not show.** Its emergency callers have no credit, and send nothing else. `TestABarWaitsForTheEndOfAnEmergencyCall` shows that other traffic stops.

**Tests.** `TestABarredUEIsDeregisteredThoughItSaysNothingAfterItsEmergencyCall`, and four tales in `TestWhatElseIsAskedOfAStandardUE`, three of which the checker must fail.
