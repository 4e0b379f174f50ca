# Bug 4008: an SMPP server with a stale file spliced long texts

**Found by** a model tester of upgrades, whose SMPP server ran on a machine of its own.

**How it showed.** After an upgrade from 0.7.0 by the guide, two long texts with different 16-bit references reached a UE as one.

**Cause.** The client left out the fields that level 5 lacked if its own copy of the federation file said level 5. Nothing refreshes that copy.

**Fix.** No client asks its file for the level. It sends what it means, and a node that cannot do that yet says so. Level 7 alone would have hidden the fault, so the test forbids the question.

**Cost.** None, since no node of 0.7.0 runs beside this release.

**Test.** `TestNoClientGoesByTheLevelInItsFile`. Its outside case plays a stale server through the upgrade from 0.8.0.
