# Bug 1563: a billing machine that once had a node misses renewals

**Found by** a model that tried to break the latest fixes from outside. It showed in two runs of two on real processes, and not in the control.

**How it showed.** Make an empty `nodes/` in a billing directory; by reading, a node that moves away leaves one. Revoke a ground node, renew it, run the job, and replace its token. A mock with the revoked certificate is shown the new token at every run. 0.6.0 has it too.

**Cause.** The fix of [bug 1546](bug-1442-billing-keeps-no-revocation.md) is partial. `KeepRevocations` takes the folder for a running node, which would bring the revision.

**Fix.** It looks for a node's credentials, and not for the folder.

**Test.** `TestABillingMachineWhoseNodeHasLeftKeepsRenewals` printed "with an empty nodes/ it misses the renewal" without the fix.
The finder's cases of this and of 1546 were right three times of three, and so were their controls.
