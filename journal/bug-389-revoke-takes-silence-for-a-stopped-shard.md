# Bug 389: `revoke` took a slow answer for a shard that had already stopped

**Found by** a model that ran bug 191's case on an overloaded machine.

**How it showed.** One node of a home was dead. `credentials revoke` of a second went ahead, where it should refuse. The home stopped, and a call was silent for 38 s. On quiet processors the case was right in 3 of 3 runs.

**Cause,** by reading. The guard let a revocation pass if none of the nodes that stay was ready, since such a shard has nothing to lose. The sound third node need only miss one `/readyz` to look like that.

**Fix.** That exception is gone.

**Cost.** Revoking a node of a ground shard whose other nodes are all down needs `--even-if-it-stops`.

**Test.** `TestARevocationTakesNoSilenceForAShardThatHasStopped`.
