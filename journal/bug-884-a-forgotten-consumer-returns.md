# Bug 884: a forgotten consumer began again at a new home

**Found by** a model that tested growth and removal from outside. Its old job got the new home's records, and then blocked that home's removal.

**Cause.** Only the homes of the time knew of `billing forget`.

**Fix.** At level 5 the first home tells each new one the forgotten names, as it tells it the plans. A parcel would not do: a home whose slots are empty gets none.
And a job that is forgotten in a ledger where it has a position begins in no other. That works at any level, and before the new home has heard.

Bugs 868, 883 and 884 each came of state that one path did not list. `TestEveryFieldOfAHomeHasAFateOnEveryPath` now demands a decision for each field, at a rehoming, a removal, a restore, a deletion and a loss. For a subscriber's row, three of those columns are checked against the code; the rest is only stated.

**Tests.** `TestANewHomeRefusesTheConsumersThatWereForgotten`, `TestAForgottenStoreDoesNotBeginAgainAtANewHome`.
