# Bug 949: smaller faults of applications' texts

**Found by** a model that tested applications from outside.

**How it showed.** `33*` with no `from` sent from "33". Sixteen segments passed the limit on length. An expired text behind 2,000 others was given out, and reported as delivered. A text that no subscriber sends or gets makes no charging record.

**Cause.** The default sender was the first number less its star. Segments were measured one by one. Only the sweep looked at validity, and only at the head of an inbox. A charging record belongs to a subscriber.

**Fix.** The default sender is no pattern. A joined text is measured. An inbox withholds an expired text wherever it is, and reports it as expired. **The charging record is open:** records have no field for an application, and every consumer keys them by IMSI.

**Cost.** Level 5.

**Tests.** `TestAPatternDoesNotCoverASubscribersNumber`, `TestSegmentsDoNotPassTheLimitOnATextsLength`, `TestAnExpiredTextFarDownAnInboxIsNotGivenOut`.
