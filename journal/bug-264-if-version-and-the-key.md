# Bug 264: a top-up with another `if_version` got the old 412

**Found by** a model reviewing the fixes of the API.

**How it showed.** Under one `Idempotency-Key`, a top-up that had been refused was refused again with the right version.

**Cause.** A request is named by its compact form, which left that field out.

**Fix.** The compact form has it.

**Cost.** None.

**Test.** `TestAnotherIfVersionIsAnotherRequest`.
