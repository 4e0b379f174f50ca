# Bug 4256: freeDiameter refused a node's certificate

**Found by** a model tester of clients and connectors, who was the first to try Diameter over TLS with another program.

**Cause.** The certificate named only the API's host. A Diameter peer checks it for the Origin-Host.

**Fix.** A new certificate names both. Existing ones are not replaced unasked, since every machine would need a new bundle.

**Cost.** None.

**Test.** `TestANodesCertificateHasItsNameInDiameter`.
