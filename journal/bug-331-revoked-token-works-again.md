# Bug 331: a revoked token changed a plan, after commands that all exited 0

**Found by** a model testing the operator's tools on several machines.

**How it showed.** After `token revoke`, a stand-in that `repair` had waited for took the token, and so did a node after `replace`. And where each machine's node had `api: 127.0.0.1:17000`, `token revoke` exited 0 though two nodes of three had never been told.

**Cause.** An empty disk goes by its machine's `tokens.yaml`. Only `apply` offered the list afterwards, and `replace` set the list in force aside with the disk. The client took whoever answered at a ground node's address for that node.

**Fix.** No command that awaits a node calls it ready until it has the directory's tokens, which it offers as soon as the node answers. `replace` gives the new disk the old one's list.
Every answer names its node, and the client takes none from another node when it asks a particular one. So `revoke` names such nodes and exits 1, and `restart` no longer takes its own node for its peers.

**Other ways.** Refusing a file in which two nodes share an `api` would stop federations that run so today, and would miss a tunnel or a wrong name. Passing signed tokens between nodes, as [the federation file](bug-318-node-that-missed-a-revision.md) is, would also cover a disk that is emptied by hand; it was not built.

**Cost.** A header on each answer. A stand-in still goes by its machine's list from its start until the command's next look, a quarter of a second. So does a node whose disk is lost or emptied by hand, until `apply`; `status` reports it.

**Test.** `TestANodeThatACommandStartsEmptyRevivesNoToken`, `TestOneNodeDoesNotAnswerForAnother`.
