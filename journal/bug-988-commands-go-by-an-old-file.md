# Bug 988: `token revoke` and `drain` went by a directory's old file

**Found by** a model that tested the operator's tools from outside.

**How it showed.** A second operator's directory lacked a new core. `token revoke` exited 0 while that core was cut off and took the token. `drain` called a plane empty while its new shard served a phone.

**Cause.** Both took their list of nodes from the directory.

**Fix.** They ask the ground nodes for the file in force. To refuse until `baton pull` would have held up a revocation. The answer has no signature, so tokens go first to the nodes that the directory knows.

**Cost.** One request to each ground node, which takes 2 s if one drops packets.

**Test.** `TestADirectoryThatIsBehindLeavesOutNoNewNode`.
