# Bug 191: a revocation, or an edit in place, stopped a shard

**Found by** a model testing the manual's own caveats.

**How it showed.** `revoke` beside a dead node stopped a home until it was repaired. Saving new ports for a plane's three nodes in `federation.yaml` made all three exit.

**Cause.** `revoke` counted lines of the file, and not living nodes. Running processes adopted any move at once.

**Fix.** `revoke` asks the nodes that would stay, and refuses if too few are ready while the shard serves. A thief may be worse than a stopped home, so `--even-if-it-stops` goes ahead. Nodes, gateways and phones all reject an edit by hand that moves more than a minority of a shard.

**Other ways.** Rejecting every move by hand is simpler, but it is the way out when two sites are lost and `apply` has no shard to ask. Having only the moved nodes reject it would leave the others, and the phones, sending to the new addresses.

**Cost.** A revocation asks the shard's other nodes first, for up to 2 s. Moves by hand still have none of `apply`'s checks: one beside a dead node, or two in a row, stop the shard.

**Test.** `TestARevocationStopsNoShardUnasked`, `TestRunningProcessesLeaveSomeEditsToApply`.

## The rest: edits in place

**How it showed.** Two edits in a row, or one beside a dead node, still stopped a shard. So did raising every `incarnation`. An edit could also retire a route's last gateway node.

**Fix.** An edit by hand takes nothing that runs out of service. A node does not adopt its own move, nor a peer's until that has been silent for 2 s; it looks again each second, so the node may be stopped before or after the edit.
Every process counts a shard's moves from the start of the revision, and adopts a minority. Moving a gateway node, taking addresses from one, and an address in a pool wait for `baton apply`.
A plain `apply` now asks the planes for their file too. The ground nodes take a plane's move at once, so it would have seen nothing to check.

**Other ways.** Adopting no edit at all is simplest, but `baton sky set` and the way out of two lost sites both rest on it. Having every process judge by whom it hears fails for phones, and for planes that have no link to each other.

**Cost.** A move by hand is adopted 2 s later. A second one in the same shard, and retiring a gateway node, need `baton apply`. Sites are still taken as written, since a label stops nothing and `status` warns of the risk.

**Test.** `TestAnEditInPlaceTakesNoRunningNodeFromItsShard`, `TestEditsByHandInARowDoNotMoveAWholeShard`, `TestRunningProcessesLeaveSomeEditsToApply`.
