# Bug 255: a renewal by root took the credentials from the node's user

**Found by** a model that looked for the cause of bug 172 elsewhere.

**How it showed.** The nodes ran as their own user. After root's `credentials renew --no-start`, the node could not read `nodes/NAME`, and did not start.

**Cause.** New credentials are written to a new directory, which is then exchanged with the old. So no file in it replaced one whose owner it could keep.

**Fix.** The new directory and its files get the owner, group and mode of the old ones before the exchange.

**Cost.** None. A new node's directory still belongs to whoever enrols it.

**Test.** `TestRenewedCredentialsStayReadableByTheNodesUser`.
