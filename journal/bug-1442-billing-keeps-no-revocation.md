# Bug 1442: a billing machine showed new tokens to a revoked node

**Found by** a model that tested the operator's tools from outside. 0.6.0 has it too.

**How it showed.** A ground node was revoked, the billing job ran, and its token was replaced. Each later run showed the new token to a mock with the revoked certificate.

**Cause.** The job fetched the file in force at each run, from one node, and kept it only in memory.

**Fix.** After each round it asks every ground node, and adds their revocations to its directory's file. A client that takes a later file also keeps the revocations that it had.
Only revocations are saved. The fetched file is unsigned, so a thief's could otherwise point the directory elsewhere for good. A false revocation can only stop the job, and a fresh copy of the file mends that.

**Cost.** One request to each ground node in each round, and 2 s more for a round if one is paused.

A directory that runs no such job hears of nothing, as [bug 920](bug-920-pull-misses-a-revocation.md) says. The steps for a stolen machine now say to copy the file there.

**Test.** `TestABillingMachineKeepsTheRevocationsThatItHearsOf` printed "its directory lacks the revocation" without the fix.
The finder's case was right three times of three, and so was its control.

## Bug 1546: a renewal hid the revocation

**Found by** a model that tried to break that fix. If the node was renewed before the job next ran, the file in force listed no revocation, only a higher serial. The job now keeps those too, and the same test demands it.

**Still open.** An empty `nodes/` defeats that: [bug 1563](bug-1563-an-empty-folder-hides-renewals.md).

A directory that has nodes gets whole revisions from those. A second such model found that an empty `nodes/` passed for one (bug 1563), and it no longer does.
