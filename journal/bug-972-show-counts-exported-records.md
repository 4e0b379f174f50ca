# Bug 972: `billing show` counted exported records, once a partner had a job

**Found by** a model that tested the clients from outside.

**Cause.** It read from the slowest cursor, though a partner never gets the carrier's own subscribers' records.

**Fix.** It reads from the slowest cursor of the consumers that get that subscriber's.

**Test.** `TestOnlyItsOwnSubscribersRecordsAreUnexportedForAPartner`.
