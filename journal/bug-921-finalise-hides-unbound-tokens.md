# Bug 921: `finalise --stopped` never named the unbound tokens

**Found by** a model that tested the operator's tools from outside.

**How it showed.** With a node stopped, `finalise` raised the level and exited 1, each time. It said neither that the level had risen, nor which `amf` tokens still got keys for any network.

**Cause.** It ended at `apply`'s verdict that a node had not taken the file.

**Fix.** Once the level is published it names the tokens, waits for the shards and states the level. It still exits 1 for the stopped node.

**Cost.** None.

**Test.** `TestFinaliseNamesUnboundTokensThoughANodeIsStopped`.
