# Bug 93: no phone took an offer that came late

**Found by** a model testing release 0.4 from outside; which part it had was not recorded.

**How it showed.** Once answers took over 2.5 s, or a few hundred milliseconds under two cores, no phone ever resumed.

**Cause.** Each new attempt voided the answers to the last.

**Fix.** An offer may answer any of the last five attempts of one visit. Making each attempt outlast the last only moved the limit, to 10 s. See [beacons.md](beacons.md). Its cost was not recorded.

**Test.** `TestAPhoneResumesAtACoreThatAnswersSecondsLate`.
