# A link that returned for a moment ended a hold

**Found by** a model testing the unreleased code.

**How it showed.** A phone spent its 900 kB on board a cut-off plane, and restarted elsewhere. The plane's link came back for 0.1 s. 16 s later the phone had its credit again, and used 1.8 MB.

**Cause.** One lease request made the plane count as in reach for a whole lease, and the hold needed only 15 s of that.

**Fix.** The hold waits for the plane's [reckoning](reckonings.md), which comes behind its counts.

**Cost.** None beyond that.

**Test.** `TestACoreThatIsBackForAMomentFreesNoCredit`.
