# Bug 128: no node could be revoked while a plane was being retired

**Found by** a model testing the operator's tools.

**How it showed.** A plane was marked `retire`, and its phones heard no other core, so it never emptied. From then on `baton credentials revoke` of any node failed.

**Cause.** `revoke` is an `apply` of one edit, and `apply` finishes whatever the file asks for. So it checked the retiring plane, and waited for it to drain.

**Fix.** `revoke` and `renew` leave a retirement to a later `baton apply` (`Reshaper.LeaveRetiring`).

**Cost.** None.

**Test.** `TestARevocationWaitsForNoRetirement`.
