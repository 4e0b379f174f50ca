# Bug 416: a phone that waits out a lease is reported as a copied SIM

**How it showed.** A phone attached afresh while its old core was out of reach. It had to wait for that core's lease, and `baton status` said that two devices might have its SIM. Nothing is lost.

**Cause.** The home counted every answered challenge of a subscriber who had a session as an attach that had replaced it. A challenge lasts 10 s, so a phone that waits for 60 s answers more than the five that raise the warning.

**Fix.** The home counts each session that is replaced once, however many challenges that takes.

**Tests.** `TestAPhoneThatWaitsOutALeaseIsNotTakenForACopiedSIM`, and `TestAttachesThatKeepReplacingASessionAreReported` for the warning that should come.
