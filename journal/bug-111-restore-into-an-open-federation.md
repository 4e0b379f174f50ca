# Bug 111: a restore mixed with other writes

**Found by** models testing from outside, and trying other projects' public bug reports.

**How it showed.** A second `restore` brought back a deleted SIM. An import before it removed bars and balances. Phones that attached during it took 8 of 20 fixed addresses.

**Cause.** A restore was ordinary writes to a federation that was open.

**Fix.** The new homes start closed, and open once, when all is loaded. Nothing can be provisioned before that. See [closed-restore.md](closed-restore.md) for the options, and three holes found on paper.

**Test.** `TestAFederationIsClosedUntilItIsRestoredOnce`.
