# Bug 173: a revocation exited 0 before it had taken effect

**Found by** models testing the operator's tools, the guards and the manual's caveats.

**How it showed.** After exit 0, nodes with no `api` and every gateway still trusted the revoked node. A node that started with an empty disk, on a machine with the old file, trusted it again. And a `renew` after a killed one kept the credentials that the killed one had written, which a thief had copied meanwhile.

**Cause.** The command read the result back only from nodes that it could ask, and counted the rest as done. Only a disk remembered the revocation. `renew` took the next serial from the file, and found credentials of that serial already there.

**Fix.** The command names nodes with no `api`, unless they run from its own directory. It reads each gateway's revision from the ground nodes, and names those that have joined and lack the file. Either makes it exit 1. `renew` takes a serial above both the file's and the directory's.

A node with an empty disk asks its shard's leader for a later file, and adopts it.

**Other ways.** Every node, and every gateway, could follow its leader's file all the time. But nodes do not keep the authority's signature, so a stolen leader could hand out a high revision and keep its own revocation from its shard. An empty node takes all its state from that leader anyway. Having it exit instead would let it talk to the revoked node once a second under a supervisor.

**Cost.** An empty node trusts its machine's file until its shard's leader has answered. A revoked node still has the key that all members share. `revoke` and `renew` wait up to 4 s for running gateways, and exit 1 until those have the copy. `apply` never exits 0 while another machine has a node with no `api`.

**Test.** `TestARevocationNamesThoseThatItCouldNotTell`, `TestARevocationNamesAGatewayThatLacksTheFile`, `TestAnEmptyNodeLearnsOfARevocationFromItsShard`, `TestARenewalEndsWhatAKilledOneIssued`.
