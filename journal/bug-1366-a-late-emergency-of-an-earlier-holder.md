# Bug 1366: an earlier holder's late emergency call is not marked (open)

**Found by** a model that tried to break the fix of [bug 1292](bug-1291-what-the-next-holder-still-got.md), on real processes, twice of two.

**How it shows.** A plane is cut off. One of its subscribers is deleted, and the IMSI is given to another SIM. The old UE, which the plane still serves, dials. After the cut, `emergencies` lists that use with no mark, though `who-had` marks its address.

**Cause.** The mark goes by the time of the use, and not by the start of its session.

**What would mend it.** The home could mark the record as it files it, since it knows the session's generation. That changes the record's format. Looking up each use's address would ask every home once for each line. Neither has been tried, and there is no test.
