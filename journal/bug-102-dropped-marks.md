# Bug 102: a network that drops a mark carried no voice

**Found by** a model that tried other projects' public bug reports on Baton.

**How it showed.** Where EF or CS6 was dropped there was no voice, or little of anything, and `status` said that all was well.

**Cause.** Marks could not be turned off, and nothing noticed.

**Fix.** A mark that goes unreported is left off that route, and `status` warns `mark_dropped`. Finding out costs the first call up to 300 ms. See [marks.md](marks.md) for the options.

**A second fix.** Run again with real processes, the case lost 12 frames of 500 while all was well. A mark was tried only beside traffic of its own class, so the warning lapsed 6 s after the last call. A mark that has been reported is now tried beside any traffic, which costs an empty datagram every 4 s at most. Keeping the last verdict with no trials would have warned for good once the network was mended.

**Test.** `TestAMarkThatTheNetworkDropsIsLeftOffAndReported`, which was not run on the old code, and `TestTheWarningOfADroppedMarkLastsAsLongAsTheFaultThoughNobodyTalks`.
