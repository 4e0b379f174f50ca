# Bug 232: an edit of a stale `tokens.yaml` revived a revoked token

**Found by** a model testing the operator's tools.

**How it showed.** With an earlier copy of the file and the nodes stopped, `token revoke` exited 0 and did nothing. `token create` made a list of the same revision as the one in force, with a revoked token in it, and every node took it.

**Cause.** A revision orders the edits of one copy, and says nothing of two. The command's check asked only running nodes.

**Fix.** The file lists the hashes that it has revoked, and a node refuses a list that lacks one of its own list's, whatever the revision. The command makes the same test against the disks of this directory's nodes that do not answer.
Having nodes remember every token that has vanished was rejected: a file that was cut short would end tokens for good.

**Cost.** The file grows by a line with each revocation.

**Test.** `TestAListThatWasEditedFromAStaleCopyRevivesNoToken` and `TestAStaleListOfTokensIsNotEditedWhileTheNodesAreDown`.
