# Bug 81: two owners, and an address that was reused too soon

**Found by** the simulation, at seeds 18072 and 12702.

**How it showed.** The home named an owner while a source's ticket for a later grant was out. An address went to a new session while a lagging replica of the source still served the old.

**Cause.** The proof of a withdrawn grant was taken as good. An address waited only for renounced owners and withdrawn grants.

**Fix.** An address waits for every replica of the last source, and an owner for every later grant. An attach can now wait a second or two, or a lease if such a core has vanished. See [second-owners.md](second-owners.md) for a trial that stranded phones for 53 s.

**Still allowed.** A lying phone with two radios can hold two cores, of which the anchor fences one.

**Test.** `TestProofOfAWithdrawnGrantNamesNoOwnerBesideALaterOne`, `TestAddressWaitsForASourceReplicaThatLags`.
