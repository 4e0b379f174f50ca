# Bug 744: emergency calls were listed twice after a home had been emptied

**Found by** a model that [read rehoming against the emergency service](review-of-rehoming-and-texts.md).

**Cause.** A home that gives away its last slot copies its register to its heir, and runs on. The API asks every home, and each dropped only its own repeats. So for eight days every earlier use had two lines.

**Fix.** The merge drops equal records. Not asking the emptied home would miss records after a restore, which may load any home's register into it.
A use whose two legs' records straddle a parcel still had two lines after that, since merging by nearness in time could shorten a full page, and so end the paging early. The API now settles where the next page begins before it merges, and asks the homes for the 20 s before the page too. That costs a second read.

**Tests.** `TestAnEmergencyThatAnHeirHasTooIsListedOnce`, `TestAnEmergencyWithARecordAtEachOfTwoHomesIsListedOnce`.
