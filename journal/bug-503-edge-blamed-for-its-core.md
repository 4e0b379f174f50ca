# Bug 503: `status` blamed an edge for its silent core

**How it showed.** With all of a plane's nodes killed and its edge running, `status` said that the plane did not hear the edge, and that `baton up` would start that.
It would say the same of a plane that is only cut off from the ground, and still carries its UEs' calls on board.

**Cause.** An edge's report comes through its core's leader. No report and no leader were not told apart.

**Fix.** Without a leader it notes that nothing is known of the edge. The silent shard is the trouble that it reports.

**Test.** `TestAnEdgeIsCalledDownOnlyByACoreThatAnswers`.
