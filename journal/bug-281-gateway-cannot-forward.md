# Bug 281: a gateway that could not forward stayed ready

**Found by** a model testing the clients.

**How it showed.** With `ip_forward` at 0, or with its only default route in a management interface's table, a gateway passed none of 100 pings, billed them all, and was "All is well". One with only an `--address` billed packets for any other.

**Cause.** Any route in any table counted as a way out. And a gateway that was ready took packets for every address.

**Fix.** It asks the kernel where a phone's packet for the widest route of each table would go, and leaves out the tables that it does not get to. It takes packets only for what is left, and for the machine's own addresses.
The kernel cannot be asked about a firewall's marks, so a table to which a rule leads by a mark, a protocol or a port is trusted.

**Cost.** A route that is added is used up to 250 ms later. A destination that only a firewall's rewriting makes reachable needs a route too.

**Tests.** `TestAGatewayThatCannotForwardIsNotReady` and `TestAGatewayWithOnlyAnAddressTakesNothingForAnother`.
