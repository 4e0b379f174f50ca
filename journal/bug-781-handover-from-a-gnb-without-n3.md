# Bug 781: a handover from a gNB without N3 billed what that had lost

**Found by** [reading](review-of-the-last-changes.md) the fix of [bug 800](dead-gnb.md).

**Cause.** That fix took a handover for proof that the source gNB had got the packets before its command. But the command goes by N2, which can outlive N3. The target then took the whole count on trust, however long the path had been down.

**Fix.** A UE that leaves a gNB whose path is down has its unproven bytes written off, also when it leaves by an N2 handover to another edge, or over Xn.

That is judged as the gNB asks for the handover, and not at the command: one that stalls in between still delivers its packets.

**Tests.** Two stories of `TestGNBsThatFail`.
