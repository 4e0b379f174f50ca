# Bug 949: smaller faults of applications' texts

**Found by** a model that tested applications from outside.

**How it showed.** `33*` with no `from` sent from "33". Sixteen segments passed the limit on length. An expired text behind 2,000 others was given out, and reported as delivered. A text that no subscriber sends or gets makes no charging record.

**Cause.** The default sender was the first number less its star. Segments were measured one by one. Only the sweep looked at validity, and only at the head of an inbox. A charging record belongs to a subscriber.

**Fix.** The default sender is no pattern. A joined text is measured. An inbox withholds an expired text wherever it is, and reports it as expired. A text between applications makes a record of rating group 6, for `app-NAME`. The ledger has the name in the IMSI's place, with its digits as capitals, so that no consumer takes an application for a subscriber. An application's text that reaches nobody is not charged.

**Cost.** Level 5. A program that reads records meets a new group, with no IMSI.

**Tests.** `TestAPatternDoesNotCoverASubscribersNumber`, `TestSegmentsDoNotPassTheLimitOnATextsLength`, `TestAnExpiredTextFarDownAnInboxIsNotGivenOut`, `TestATextBetweenApplicationsMakesAChargingRecord`.
