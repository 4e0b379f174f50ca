# Bug 970: a session that changed homes was billed under two identifiers

**Found by** a model that tested the clients from outside.

**Cause.** `chargingSessionIdentifier` began with the name of the ledger that had the record.

**Fix.** It begins with the ledger of the home that began the session. Leaving the ledger out would have renamed every session that was open during the upgrade. Now only those that had already moved are, back to their first name.

**Test.** `TestASessionHasOneIdentifierInEveryLedger`.
