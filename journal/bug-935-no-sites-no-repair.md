# Bug 935: two ground cores on three machines could not be repaired

**Found by** a model that tested the operator's tools from outside.

**How it showed.** The third machine was lost. `status` named no site, and `repair site-3` found none.

**Cause.** `init` writes sites only for three ground cores or more. Without them each core is its own site, whichever machines it is on.

**Fix.** Where a file names no site and the ground nodes are on three machines or more, `status` and `repair` count each machine as one. The repair writes those sites into the file.

| not chosen | why |
|---|---|
| Have `init` write them | Federations that exist would still need this. |
| Change the default site of a node | Nodes choose leaders and paths by site, and two releases would then differ about one file. |

**Cost.** None.

**Test.** `TestAFederationWithNoSitesIsRepairedByMachine`.
