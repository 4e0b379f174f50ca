# Bug 347: once credentials have ended, a link that has only ever been one-way is of no use

**Found by** the model that made the fix of [173](bug-173-revoked-node-still-trusted.md), which causes it, by running the mesh's tests with a revocation in the file.

**How it showed.** In the simulated network, a node that restarted in a ring of one-way links never reached its peer. Nor did any node in a ring that was there before the first revocation.

**Cause.** Two nodes need each other's certificates for their keys, and a card is believed only if it echoes a cookie. Over a one-way link none comes back.

**Mended in part.** A node whose card goes unanswered asks its nearest neighbours for that certificate, under keys that it has. That covers a node that restarts, since its siblings have them all. `spec/cards.pml` leaves this step out.

**Still open** where no neighbour has the certificate. A gateway that reaches both ends is one. So it takes that every path has a link that has been one-way since before the first revocation, or since all of a core started. It ends when one link heals. With any path that works both ways, nothing is lost.

| not built | why |
|---|---|
| Check a card with no echo | A thief could then use up the checks. And the sender still lacks the receiver's certificate, which must come the long way round. |
| Swap cards from the first start, and keep them on disk | It leaves only nodes that have never met. It is the likeliest to work, but gives the mesh a disk, and every federation the cost. |

**Test.** `TestANodeThatRestartsAmongOneWayLinksGetsCardsFromItsSiblings`, and `TestLinksThatWereOneWayBeforeTheFirstRevocationStayInUse`, which is marked.
