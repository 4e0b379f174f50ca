# Bug 923: a replayed Authentication Response disconnected its UE

**Found by** a model that tested the edges from outside.

**How it showed.** A UE turned up under another edge and answered the challenge there. Somebody sent that answer again, as the first message of a new connection. The edge released the UE.

**Two causes.**

- The holder verified the answer and did not take its NAS COUNT. It cannot: the asker has yet to open the UE's first message, whose count is lower, and gives the gNB's key. The asker now takes the answer's count, just behind that message.
- Any message with a good MAC moved the UE to the new connection, and only then was its type looked at. An edge drops other messages without counting them too, as during a handover. Now only a Registration, Service or Deregistration Request is recognised, fetched for or rescued from. `security.openFirst` decides that for all three.

**Cost.** An edge that is asked for a UE of its own parses the message as well as verifying it.

**Tests.** `TestAReplayedAnswerToAChallengeChangesNothing` and `TestOnlyARequestOpensAConnection`.
