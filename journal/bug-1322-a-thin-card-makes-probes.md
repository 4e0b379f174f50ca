# Bug 1322: a queue at every node of a core makes the mesh send more (open)

**Found by** a model that traced why `TestTroubleMakesNoWork` passed only by luck.

**How it shows.** All of a core's cards are given 1.5 times what they carry, in a storm. Over 16 deals, the busiest second had 1.01 to 1.13 times a calm storm's datagrams at the target, and 1.01 to 1.10 at the source. The limit is 1.1.

**Cause.** In the deal that was counted, the first 500 ms had 14,844 datagrams against 12,861, and later ones fewer than a calm storm. Searches were 270 of the extra, and a core with no calls relayed five times as much. A queue that comes at once looks like a cut of every route, so the mesh probes and tries detours until the gates have shut.

**Not fixed, and nothing was tried.** Any wait before those probes would also delay the detour round a real cut.

**Test.** `TestAThinCardAtEveryNodeOfACoreMakesNoWork` is expected to fail. It searches seeds, and showed the bug under 6 deals of 6.
