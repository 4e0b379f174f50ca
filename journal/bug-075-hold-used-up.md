# Bug 75: a later session's bills used up a hold

**Found by** the simulation, at seed 18050, and then with real processes.

**How it showed.** A prepaid phone was killed twice, 0.4 s apart, in a download, and overspent by 105 kB.

**Cause.** One spend ran over all of a subscriber's sessions, so nothing said whose bytes a hold was for.

**Fix.** A hold belongs to one session, and only that session's counts move it. Holds on top of the one spend were tried, and overspent. See [spend-per-session.md](spend-per-session.md) for that, and for a first version that held too little. Its cost was not recorded.

**Test.** `TestAPhoneThatIsKilledTwiceDoesNotSpendItsLastDownloadAgain`.
