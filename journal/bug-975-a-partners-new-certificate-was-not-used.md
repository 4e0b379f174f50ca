# Bug 975: a partner's new certificate was not used

**Found by** a model that tested the clients and connectors from outside.

**How it showed.** A partner refused the old client certificate with 403. The operator installed the new one, and no roamer registered for as long as any kept trying.

**Cause.** The files were read only when a connection was made, and one that was used once a minute never ended.

**Fix.** Each request reads both files, as it already read the token. If either has changed, it gets a new transport. To close the connection after a 403 would have missed a change of the trusted authorities.

**Cost.** Two more small files are read for each request to a partner.

**Test.** `TestAPartnersCertificatesTakeEffectOnAConnectionThatIsOpen`.
