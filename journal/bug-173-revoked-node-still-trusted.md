# Bug 173: a revocation exited 0 before it had taken effect

**Found by** models testing the operator's tools, the guards and the manual's caveats.

**How it showed.** After exit 0, nodes with no `api` and every gateway still trusted the revoked node. And a `renew` after a killed one kept the credentials that the killed one had written, which a thief had copied meanwhile.

**Cause.** The command read the result back only from nodes that it could ask, and counted the rest as done. `renew` took the next serial from the file, and found credentials of that serial already there.

**Fix.** The command names nodes with no `api`, unless they run from its own directory. It reads each gateway's revision from the ground nodes, and names those that have joined and lack the file. Either makes it exit 1. `renew` takes a serial above both the file's and the directory's.

**Cost.** `revoke` and `renew` wait up to 4 s for running gateways, and exit 1 until those have the copy. `apply` never exits 0 while another machine has a node with no `api`.

**Test.** `TestARevocationNamesThoseThatItCouldNotTell`, `TestARevocationNamesAGatewayThatLacksTheFile`, `TestARenewalEndsWhatAKilledOneIssued`.
