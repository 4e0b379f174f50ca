# Bug 1440: an authority at the top of `api-ca.pem` stopped every revocation

**Found by** a model that tested the operator's tools from outside. 0.6.0 has it too.

**How it showed.** An operator added an authority of their own to the file, before Baton's. All was well until `credentials revoke` and `apply` exited 2, with "private key does not match public key".

**Cause.** Enrolment, which every revision runs, took the file's first certificate for its own.

**Fix.** It takes the one that fits its key. That costs nothing.

**Test.** `TestAnOperatorsAuthorityMayComeFirstInTheFile` printed that error without the fix.
The finder's case was right three times of three, and so was its control.
