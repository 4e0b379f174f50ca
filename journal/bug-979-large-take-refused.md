# Bug 979: taking more than 2,000 letters was refused

**Found by** a model that tested the clients and connectors from outside.

**How it showed.** A program that had stored 2,500 got 409, and never emptied its inbox.

**Cause.** The bound on one log entry's work was passed on to the client.

**Fix.** The home drops 2,000 and says that more are left, and the API asks again.

**Cost.** Level 5.

**Test.** `TestOneRequestTakesAnyNumberOfLetters`.
