# Bug 969: SMPP delivered a text that was reported as expired

**Found by** a model that tested the clients and connectors from outside.

**How it showed.** A code behind an unanswered window expired, and the next client was given it.

**Cause.** The server kept its page of the inbox across connections, with no age.

**Fix.** It reads a page again after a second: see [bug 874](bug-874-expired-text-delivered.md).

**Cost.** A read each second while a client is slow.

**Test.** `TestATextIsNotSentAgainOnceItHasExpired`.
