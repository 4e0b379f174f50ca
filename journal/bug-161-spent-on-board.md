# Credit spent on board a cut-off plane was spent again

**Found by** a model testing the manual's caveats, and one testing owners and bills.

**How it showed.** A phone spent on board a cut-off plane, and then restarted or got new keys. It overspent by 0.6 MB on 1.5, and 1.2 MB on 3.

**Cause.** Half of the credit was held, for 10 minutes. [A spend for each session](spend-per-session.md) had already made that all of it, until the core returns, and the three cases passed. But "returns" meant one renewal of the lease: 15 s later the hold fell, whether or not a count had crossed the link. That is [fault 240](bug-240-link-back-for-a-moment.md).

**Fix.** The hold's last step waits for the core's [reckoning](reckonings.md). `subscriber show` and the API's `held_bytes` say how much is held.

**Cost.** A new device, or a SIM with new keys, has no credit until that core reports or is retired, or the operator sets a balance. The promise of 10 minutes is given up for it.

**Test.** `TestACoreThatIsBackForAMomentFreesNoCredit` and `TestAnAnswerToAnEarlierRequestFreesNoCredit`.
