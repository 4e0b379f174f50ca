# Bug 1146: a dishonest plane could take over an emergency call's detour

**Found by** a model that looked for counter-examples to level 5, by reading. It came with the fix of [bug 910](bug-910-an-emergency-call-needed-its-anchor.md), which had no model.

**How it showed.** While an anchor is away, any plane sends one packet from the caller's address under a higher session id. The ground shard then dropped the caller's packets as stale, and sent the centre's to that plane.

**Cause.** Only the anchor had the key to check a ticket, so the other shard took the plane's word.

| option | verdict |
|---|---|
| The first to speak keeps the detour | A plane would speak first for every address. |
| Show the warrant, which any ground node can check | It names no address, and a grantee has one before the phone has come. |
| A new proof in each session's context | Two more kinds of feed entry, and 16 bytes in every context, for a rare call |
| Derive the session's ticket key from the home key | One line. But a session from before `finalise` would have no detour for as long as it lasted, which can be weeks. |
| **Derive each ticket from the home key and the address** | Chosen. Every owner has its ticket already, no grantee has, and the Claim frame carries it. No message changes. |

**The fix.** `spec/detours.pml` came first. A serving replica sends its Claim to every replica of the detour's shard, ahead of the first packet and then at most every 100 ms. A packet passes only from the shard, session and epoch of the latest Claim.
The model needs two rules at the gateway as well. A former owner can use another ground shard, which has never heard the caller. So the gateway follows only the latest epoch. And a detour now raises the gateway's fence, or a former owner that had pushed the window ahead would stall the call.

**A try that was dropped.** The home could issue the new form from `finalise` on, and take either. But a spare that becomes the grant is staged again, and its target keeps the first digest. So a session notes the first epoch that has the new form.

**Bug 1290,** found by reading beside this. `refuse` took it that a frame's address has a route at this anchor. A detour's voice frame that found its link full, with no usable replica for the other leg, ended the node with a nil pointer.

**Cost.** One more hash for each ticket at the home, and two at the anchor. One epoch in each session at the home.

**Second fix.** A former owner could still call from the address, and take the centre's answers, until the present holder called. A replica that carries a detour now asks every other serving shard for the address, in the centre's name. The holder's phone answers that as it would any question, and its answer opens a detour under the later epoch. No message is new, so phones of 0.6.0 answer too. The model has it as `ROLL_CALL`.
It costs a frame for each serving shard every 5 s for each detour, and about 500 a second at most from one replica. With many detours a former owner lasts longer. Every core learns which addresses have one.
Without it `TestAFormerOwnerLosesItsDetourToTheHolder` printed "the centre's packet does not reach the holder", and `TestAFormerOwnersDetourHasTheOtherCoresAskedForItsAddress` "asked 0 times".

**What is left.** A former owner's packets pass until the holder has answered, and for good if there is none in reach: `TestAFormerOwnerGetsNoPacketToTheCentreBeforeTheHolderHasAnswered`. No fix is whole. With the anchor, the home and the holder's core all away, the ground shard has the same inputs as if the phone had never left, and must then carry the call. To hold each call back for a roll call would only narrow that, at the cost of every true caller's first second.
An epoch from before `finalise` has no detour, as in 0.6.0.

**Tests.** `TestNoPlaneTakesOverADetour`, `TestADetourCarriesOnlyEmergencyPacketsOfTheLatestEpoch`, `TestAnEpochKeepsItsTicketAcrossFinalise` and `TestADetoursPacketThatFindsNoRoomIsOnlyLost`. It takes a changed program, so no case has real processes.
