# Bug 973: a revoked token read an inbox through a long poll

**Found by** a model that tested the clients and connectors from outside.

**How it showed.** A request that was waiting returned a text that was sent 12 s after the revocation.

**Cause.** The token was judged only when the request began.

**Fix.** It is judged again after each read of the inbox.

**Cost.** None.

**Test.** `TestATokenThatIsRevokedWhileItWaitsIsGivenNoText`.
