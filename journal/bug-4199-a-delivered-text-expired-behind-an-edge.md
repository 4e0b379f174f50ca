# Bug 4199: a delivered text was reported as expired behind a cut-off edge

**Found by** a model tester of the fix of [4193](bug-4193-a-delivered-text-expired-in-a-cut.md).

**Cause.** The home took a core that it could hear for proof that no answer was waiting. A standard UE's answer can wait one step further out, at its edge. A new leader also knew only the present owner, and not a cut-off core that the phone had left.

**Fix.** From level 7, once a sent letter's time is up, the home asks the UE's edge what the UE has had. It is `expired` only if that answers within 2 s, and otherwise `unconfirmed`. The question is a delivery of no letters, which every release takes for a repeat and answers with its highest number, so no message is new. A session that was parked and has ended since cannot be asked, and its letters are `unconfirmed`. A new leader, or a mailbox's new home, takes each of the session's last four owners to have been sent what it has inherited.

| option | verdict |
|---|---|
| A core says with its lease that one of its edges is silent | One dead edge would spoil every report of that core for good, and an edge that has lost its memory is not silent. Only reasoned. |
| Ask native phones too | A phone that is off cannot answer, so nothing would ever be `expired`. Its core keeps its answer, and is already judged. |
| **Ask the edge** | Chosen. |

**A fault of the first version.** A model second reader rescued the UE between the end of the validity and the question. The rescuer knew of no letter, said so, and the text was `expired`. An answer now counts only under the epoch of the last delivery, and never for what was sent before a rescue or a new session.

**Cost.** One round trip before a standard UE's letter expires, and up to 2 s if its edge is silent. A text that was sent towards a lost edge, and never arrived, is `unconfirmed` too.

**Tests.** `TestADeliveredSMSDoesNotExpireBehindACutOffEdge`, `TestAnSMSExpiresIfItsEdgeSaysThatItsUEHasNotHadIt` and `TestATextExpiresOnlyIfNoAnswerCanBeOnItsWay`.

## What is left

A UE that is rescued from a cut which holds its RP-ACK gets that SMS again. Take two histories: the cut begins just before the old edge is sent the letter, or just after the UE has had it. The home and the rescuer have the same inputs in both until the cut ends, and no message of TS 24.011 asks a UE what it has stored. So they must send it in both, in neither, or wait for an edge that may be dead. A word before each delivery would only move the doubt to that word's round trip. Baton sends it, as the manual says.

A model second reader did not agree that this is beyond any core. To send it in neither, and report `unconfirmed`, would keep the promise. That would fail every text that was sent into a cut before a rescue, and was not built. So this part stays open.
