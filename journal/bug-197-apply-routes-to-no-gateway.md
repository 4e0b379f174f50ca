# Bug 197: `apply` sent calls to gateway nodes that did not run

**Found by** a model testing the operator's tools.

**How it showed.** Adding a core with a longer route, swapping the only node for a new one, or retiring the only living one: each exited 0, and every call dropped.

**Cause.** The guard asked only whether the file still had a line for the route.

**Fix.** `apply` compares the two files stretch by stretch of the address space. It refuses if a stretch that a running node serves would go to nodes of which none runs.

**Other ways.** `apply` could hold the routes back and wait for the new node, but a script that runs `apply` and then `baton gateway` would block either way, and the refusal says what to do at once. Falling back to the shorter route would send traffic to a network that it was not meant for.

**Cost.** Such a change takes two steps: add and start, then route or retire.

**Test.** `TestNoChangeLeavesCallsToAGatewayThatDoesNotRun`.
