# Bug 1366: an earlier holder's late emergency call was not marked

**Found by** a model that tried to break the fix of [bug 1292](bug-1291-what-the-next-holder-still-got.md), on real processes, twice of two.

**How it showed.** A plane is cut off. One of its subscribers is deleted, and the IMSI is given to another SIM. The old UE, which the plane still serves, dials. After the cut, `emergencies` lists that use with no mark, though `who-had` marks its address.

**Cause.** The mark goes by the time of the use, and not by the start of its session.

**Fix.** A use that follows its IMSI's creation by less than the lease and an hour goes by the start of its session, which its address's records have. Only such uses cost a look-up. A mark that the home adds as it files the record would have changed the format, and not helped records that are filed already.

**Bug 1490,** found by reading beside this. The same use was in the next holder's history as its own, with the earlier holder's cell. It is now left out there, as is all else that befalls such a session. `emergencies` still lists it.

**Test.** `TestAnEarlierHoldersLateEmergencyIsMarked`. Without the fixes it printed `EarlierHolder:false` for both uses, and "the next holder's history has 3 lines".
The finder's case was then right three times of three, and so was its control.
