# Bug 314: denied downlink counted as spent again in each session

**Found by** a model that read the holds.

**How it showed.** A prepaid phone had denied 300 kB past the limit. After three attaches, none of its 1 MB was usable.

**Cause.** The excess is the subscriber's, and was added to the spend of each session. The earlier sessions' holds still had it too.

**Fix.** A session is charged only the excess that those holds do not already keep back. Clearing the excess at a session's end would be simpler, but a hold lapses after a week, and a liar would then have its balance again.

**Cost.** None.

**Test.** `TestWhatAPhoneHasDeniedCountsAsSpentInOneSessionOnly`.
