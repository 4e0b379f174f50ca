# Bug 146: renewing a running gateway lost its counts

**Found by** a model testing the operator's tools.

**How it showed.** With no fault, 4 kB went unbilled, and the gateway's stop hung for 60 s.

**Cause.** The new file shut the process out at once, and the command said to restart it afterwards. It could no longer hand in what it had counted. Moving a running gateway node did the same.

**Fix.** `apply` refuses to renew or move a gateway node that any ground node hears. `revoke` still shuts one out at once.

**Cost.** The operator stops the node first. The others of its route carry its share meanwhile.

**Test.** `TestNoChangeLeavesCallsToAGatewayThatDoesNotRun`, `TestARevocationNamesThoseThatItCouldNotTell`.
