# Bug 87: phones could reach the cores' own addresses

**Found by** a model testing release 0.4 from outside; which part it had was not recorded.

**How it showed.** With the manual's recipe for address translation, a phone could ping the nodes.

**Cause.** A gateway forwarded to any address, and no page had a filter.

**Fix.** A gateway drops packets to the nodes' addresses unless it has `--reach-federation`, and the manual has a filter for the rest of a network. Anybody who relied on that path needs the flag. No failed try was recorded.

**Test.** `TestPhonesReachTheFederationsAddressesOnlyIfTheyAreAllowedTo`.
