# Bug 91: a stalled source withdrew the grant that its calls were taking

**Found by** a model testing release 0.4 from outside; which part it had was not recorded.

**How it showed.** A source stalled for 160 ms as an unforeseen window opened, and 140 of 150 calls dropped.

**Cause.** Its late request made the home withdraw the spare that the phones had been offered.

**Fix.** The spare becomes the grant, and the home remembers which one a phone has asked for. See [second-owners.md](second-owners.md) for two options that were not enough. Its cost was not recorded.

**Test.** `TestOwnerThatStallsDoesNotWithdrawTheSpareThatItsCallIsTaking`, and `scenarios/spare-withdrawn-after-offer.yaml`.
