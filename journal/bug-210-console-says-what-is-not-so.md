# Bug 210: the console showed what was no longer so

**Found by** a model testing the console in a browser.

**How it showed.** It said "All well" beside a follower's warning, and beside calls of which it had no word. It kept "Barred." after another desk's unbar, and a deleted subscriber with live buttons. One unanswered top-up blocked every bar. It showed "0 of 3" for a site whose shard was only silent. After a time out of sight it reported old drops as new.

**Cause.** It hears only leaders, since a page cannot ask other nodes. An outcome was not tied to a version. One flag guarded all changes. Unknown nodes were counted as down. Growth in a counter was taken to be recent, however old the last reading.

**Fix.** A leader that is asked for its status asks its followers for their warnings, and gives them in its next answer. Unheard calls, stuck disks and lagging replicas are troubles. An outcome goes when the subscriber passes its version. Bars and top-ups wait only for their own kind. A site has `nodes_unknown`. A reading over 10 s old is dropped.

**Cost.** Up to two messages a second to each follower, while somebody watches.

**Test.** `TestALeaderThatIsWatchedTellsItsFollowersWarnings`, `TestCallsThatSufferAreNeverAllWell`, `TestABarHasAKeyAndWaitsForNoTopUp`, `TestASiteWhoseShardIsSilentIsUnknown`.
