# Bug 1313: a flood of first messages held up its gNB's handovers

**Found by** the model that made the loosened checks strict again.

**How it showed.** With 32,768 first messages waiting in the edge and 8,192 in its host, the association's reader waited. So did every Handover Notify and emergency call behind it. The test had been cut down to one queue.

**Cause.** The edge pushed back through SCTP, which holds back a whole gNB.

**Fix.** The edge always takes a first message, and drops an ordinary one that finds its queue full. Emergencies and the answers of barred UEs have as much room again.

**Cost.** A UE whose message is dropped asks again after its own timer, 15 s by default.

**Test.** `TestAHandoverPassesAFootprintThatIsWaking`, with 75,000 messages.
