# Bug 978: the SMPP server never found nodes that had moved

**Found by** a model that tested the clients and connectors from outside.

**How it showed.** After `baton apply` had moved every ground node, binds succeeded and no `submit_sm` was answered.

**Cause.** The server kept the federation file with which it began. So did `text inbox --follow`.

**Fix.** Both follow their directory's file. A `texts` token may not ask a node for it, so on a machine with no node the operator still copies it there.

**Cost.** None.

**Test.** `TestAClientThatRunsForLongFollowsItsDirectory`.
