# Bug 1031: a node that was a moment behind denied a new home's ledger

**Found by** the model that fixed [bug 835](bug-835-removal-never-ends-under-load.md), in the audit's schedule `shrinkage`.

**How it showed.** The recorder had the revision that announced a new home, and asked for its ledger. The node that it asked had not, and answered 404. The client takes that as final, so the run ended. Billing jobs and backups use the same client.

**Cause.** A refusal did not say which file it rested on.

**Fix.** Every answer has the header `Baton-Revision`. A client with a later file tries the next node, if the request names a shard. To ask for the node's revision afterwards would race with the same change.

**Cost.** About 20 bytes in each answer.

**Test.** `TestANodeThatHasYetToLearnOfAHomeDoesNotDenyItsLedger`.
