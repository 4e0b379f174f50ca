# Bug 4010: a bar missed a subscriber that had just changed homes

**Found by** a model tester of revocation. While a plane's log stood still, a subscriber moved to another home and was barred there. Its call went on for 10 to 17 s.

**Cause.** A replica kept the profiles that it read early under the lease of the home that gave them, and looked for a session's under the home that its log knew. A second cause lay behind that one. A replica reads only the feeds of homes whose leases it wants, and learns of a new home from its log.

**Fix.** Early profiles are kept by session, and the newest wins, since versions rise across homes. Once subscribers have begun to move, a replica whose log is overdue also wants a lease from any home that offers it a feed.

**Rejected.** Passing the old home's `Left` on early would name the new home too, but changes a message, and so would help only at level 7.

**Cost.** Such a replica may keep a lease that it does not need. No format changes.

**Test.** `TestABarReachesASubscriberThatChangesHomesWhileALogStandsStill`, whose plane has never dealt with the new home.

**Runs.** Its outside case was right in its one run: the last packet came 0.8 s after the bar.
