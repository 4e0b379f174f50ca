# Bug 191: a revocation, or an edit in place, stopped a shard

**Found by** a model testing the manual's own caveats.

**How it showed.** `revoke` beside a dead node stopped a home until it was repaired. Saving new ports for a plane's three nodes in `federation.yaml` made all three exit.

**Cause.** `revoke` counted lines of the file, and not living nodes. Running processes adopted any move at once.

**Fix.** `revoke` asks the nodes that would stay, and refuses if too few are ready while the shard serves. A thief may be worse than a stopped home, so `--even-if-it-stops` goes ahead. Nodes, gateways and phones all reject an edit by hand that moves more than a minority of a shard.

**Other ways.** Rejecting every move by hand is simpler, but it is the way out when two sites are lost and `apply` has no shard to ask. Having only the moved nodes reject it would leave the others, and the phones, sending to the new addresses.

**Cost.** A revocation asks the shard's other nodes first, for up to 2 s. Moves by hand still have none of `apply`'s checks: one beside a dead node, or two in a row, stop the shard.

**Test.** `TestARevocationStopsNoShardUnasked`, `TestRunningProcessesLeaveSomeEditsToApply`.
