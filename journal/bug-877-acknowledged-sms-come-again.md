# Bug 877: an SMS came again though no acknowledgement was lost

**Found by** a model that tested the edges from outside.

**How it showed.** A handover between an SMS and its RP-ACK doubled it. A UE that was switched off and on got the acknowledged half of a long text again.

**Cause.** That an SMS awaited its answer was known only to the connection, and how many had been acknowledged only to the context.

**Fix.** The first is now in the context, with its time. The second is in the home's mailbox.

**Cost.** A log write for each SMS of a long text. An SMS that a handover does lose is sent again after 10 to 16 s, and not at once. Level 5.

**Test.** `TestSMS`.
