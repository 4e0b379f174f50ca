# Bug 899: a change of plan that crossed a handover never reached the UE

**Found by** a model that tested the edges from outside.

**How it showed.** A UE moved to 50 Mbit/s during an Xn handover kept 1 Mbit/s, also on its next connection.

**Cause.** The Modify Request was sent once, to the old gNB. Its timeout was noted as a refusal, which only the end of a call cleared. A lost association did the same.

**Fix.** A refusal belongs to the connection. A path switch or a new NG Setup clears it, and starts the procedure again. No room for voice is noted apart, so it no longer blocks a new rate. A rate that has been sent and not confirmed is kept as one bit a second less. So if the plan changes back, the UE is told that too, by whichever edge has it. A flag would have changed the context's format.

**Cost.** A gNB that does not know the procedure is asked once on each connection.

**Test.** `TestAnEdgeAndItsUEsComeToAgree`.
