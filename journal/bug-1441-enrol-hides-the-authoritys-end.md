# Bug 1441: `enrol` hid the end of the API's authority

**Found by** a model that tested the operator's tools from outside. 0.6.0 has it too.

**How it showed.** `init` ran with a clock ten years behind. The nodes warned `certificate_ends`, `enrol` silenced them, and at the authority's own end every command failed. Nothing could renew it.

**Cause.** The warning and `enrol` looked only at a node's certificate.

**Fix.** No certificate outlasts the authority, so the warning covers both. `enrol` renews an authority that ends soon, with the same key, and says by when its copies must be replaced.
Other commands that enrol do not renew it, since their operators would not expect to copy that file. An authority with no end would have helped only new federations.

**Test.** `TestARenewedCertificateOutlastsItsFirstAuthority` printed "certificate has expired" without the fix.
The finder's case was right three times of three, and so was its control.
