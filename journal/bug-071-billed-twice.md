# Bug 71: bytes were billed twice

**Found by** a model testing release 0.4 from outside; which part it had was not recorded.

**How it showed.** A gateway node restarted 16 times beside a cut-off plane that held its count, and 1.8 MB of 5.6 was billed twice. With no fault, a balance set 80 times a second did the same to 196 kB.

**Cause.** A home bills a count by how far it exceeds the last reading. Its tables of readings dropped their oldest rows, so a late count looked new.

**Fix.** A row goes only when its count is refused for good. The price is a limit: 65,536 balances for a session in a week. See [tables-that-refuse.md](tables-that-refuse.md) for the options and two plans that failed.

**Test.** `TestAGatewayThatKeepsRestartingBesideACutOffPlaneIsBilledOnce`, `TestABalanceThatKeepsBeingSetIsBilledExactly`.
