# Bug 80: a restarted core sent under renounced epochs

**Found by** the audit.

**How it showed.** A ground core that was home and owner restarted whole, and sent packets under epochs that its phones had renounced 14 s before.

**Cause.** It renewed its own lease before it had read the reports that were waiting.

**Fix.** After a restart a replica keeps a session's downlink until the phone answers. That costs the first packet one radio round trip. See [second-owners.md](second-owners.md) for why reading the reports first would not do.

**Test.** `TestCoreThatRestartsSendsNothingToAPhoneThatHasLeft`.
