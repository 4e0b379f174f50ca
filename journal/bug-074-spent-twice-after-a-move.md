# Bug 74: credit spent on board was spent again

**Found by** a model testing release 0.4 from outside; which part it had was not recorded.

**How it showed.** A prepaid phone spent on board a cut-off plane, resumed at another and was restarted. It had its whole balance again.

**Cause.** The home did not record the spend that a resuming phone stated, and held credit only for the last owner.

**Fix.** Each session has its own spend, and all credit is held while any former owner is silent. A phone that loses its memory then has no service until that core is back. See [spend-per-session.md](spend-per-session.md) for the options. Bugs 160 to 162 were further ways to the same end.

**Test.** `TestWhatWasSpentOnBoardACutOffPlaneIsNotSpentAgainAfterARestart`.
