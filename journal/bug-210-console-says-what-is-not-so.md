# Bug 210: the console showed what was no longer so

**Found by** a model testing the console in a browser.

**How it showed.** It said "All well" beside a follower's warning, and beside calls of which it had no word. It kept "Barred." after another desk's unbar, and a deleted subscriber with live buttons. One unanswered top-up blocked every bar. It showed "0 of 3" for a site whose shard was only silent. After a time out of sight it reported old drops as new.

**Cause.** It hears only leaders, since a page cannot ask other nodes. An outcome was not tied to a version. One flag guarded all changes. Unknown nodes were counted as down. Growth in a counter was taken to be recent, however old the last reading.

**Fix.** A leader that is asked for its status asks its followers for their warnings, and gives them in its next answer. Unheard calls, stuck disks and lagging replicas are troubles. An outcome goes when the subscriber passes its version. Bars and top-ups wait only for their own kind. A site has `nodes_unknown`. A reading over 10 s old is dropped.

**Cost.** Up to two messages a second to each follower, while somebody watches.

**Test.** `TestALeaderThatIsWatchedTellsItsFollowersWarnings`, `TestCallsThatSufferAreNeverAllWell`, `TestABarHasAKeyAndWaitsForNoTopUp`, `TestASiteWhoseShardIsSilentIsUnknown`.

## The rest: calls beside a dead gateway node or anchor

**How it showed.** For 5 s after a gateway node's death its calls were counted twice, there and at the node that took them over. From then on the page had "no word of" them for ever, as after a retirement. Its drops vanished after those 5 s. Beside a dead anchor the page gave the remaining calls, and no drops, as exact.

**Cause.** A report was judged by its age alone. And a gateway cannot tell a call that has lost its anchor from one that has ended.

**Fix.** The page asks the anchors' view of each node. One that is down or retired has no calls, unless a route is left with no node: those are then unheard. Its drops count for a minute. While an anchor is silent, calls and drops are lower bounds, and name it.

**Cost.** A dead node's drops can be up to two minutes old. A call that changes node within a second still counts at both in that second.

**Test.** `TestCallsAreCountedOnceOrInDoubtWhileAGatewayNodeOrAnAnchorIsDead`, in a browser, on statuses that the test makes.
