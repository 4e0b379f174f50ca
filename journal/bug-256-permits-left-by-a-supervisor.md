# Bug 256: nodes under a supervisor left their permits for a first start

**Found by** a model that reviewed the fix of [137](bug-137-up-founds-an-empty-home.md).

**How it showed.** A federation was made, and its nodes were run on the same machine from a copy of the files, as the systemd unit does. While they were stopped, plain `baton up` in the first directory founded the shard again, empty.

**Cause.** Only the node used up its permit, and only in the directory that it ran from, if it could write there.

**Fix.** Every command that calls the API first takes the permit of each node of its machine that answers with a term.

**Other ways.** A privileged `ExecStartPre` in the unit, or a node that refuses to start beside a permit that it cannot delete, reaches only the node's own directory. The manual has the files copied from another.

**Cost.** One request to each such node, while its permit is there. A directory in which no command is run while the nodes are up cannot know that they have been.

**Test.** `TestUpFoundsNoShardThatASupervisorHasRun`.
