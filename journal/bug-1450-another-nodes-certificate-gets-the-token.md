# Bug 1450: another node's certificate was shown the administrator's token

**Found by** a model that tested the operator's tools from outside. 0.6.0 has it too.

**How it showed.** A plane's node was revoked, and its plane then retired. A mock with that certificate, at a ground node's port on the same host, was shown the token. So was one with a living plane's certificate.

**Cause.** A certificate names only a host. The client refused one that the file lists as revoked, and retiring a core drops its list.

**Fix.** A certificate of Baton's authority must name the node that has the address which was called. Keeping retired nodes' revocations would have mended only the first case. It costs nothing.

**Test.** `TestNoTokenIsShownToAnotherNodesCertificate` printed "the certificate of plane-1.0.0 was shown the token: true" without the fix.
The finder's case was right three times of three, and so was its control.
