# Bug 343: a silent core slowed every command

**Found by** a model that tested the operator's tools, as a lead.

**How it showed.** With the six nodes of the first ground core paused, `baton subscriber show` and `bar` took 4.2 s for a subscriber of the second. A larger core would add 0.7 s a node.

**Cause.** The client tried the nodes in the file's order, and gave each 0.7 s. Only a 503 made it pass over the rest of a core.

**Fix.** Once two nodes of a core have been silent, its others go last. Seven of eight such commands then took 1.4 s, and one 2.9 s on a busy machine.

**Weighed, and left.** To leave after one would send a request for one paused node's core to a core that may be cut off from it, and that takes 5 s to say so.

**Cost.** Two paused nodes of a sound core send a request the longer way.

**Test.** `TestACoreThatIsSilentIsLeftAfterTwoNodes`.
