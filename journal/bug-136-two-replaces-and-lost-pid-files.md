# Bug 136: two `replace` commands at once, and `run/` emptied

**Found by** a model testing the operator's tools, and one that tried public bug reports on Baton.

**How it showed.** Two `replace` commands for one shard both went ahead, and 2 to 5 confirmed top-ups were lost. With `run/` emptied, `replace` moved a running node's disk, and `down` exited 0 with everything running.

**Cause.** Each command checked its node's peers and then acted, with nothing between them and the other command. And a pid file was the only sign of a process.

**Fix.** `replace` and `restart` take a lock for the shard. No lock reaches another machine, so `replace` checks the peers again after its node has stopped: of two commands, at least one then sees the other's node gone, and starts its own again as it was. A node with no pid file is found by the lock that it holds on its log. Before a disk is moved the node's ports must be free, which also catches one that a supervisor runs.

**Other ways.** The directory's own lock would have kept a revocation waiting behind a rolling restart.

**Cost.** Replacing a leader waits for the election before the disk is moved. Two commands on two machines can still both stop their nodes, which stalls the shard for up to 5 s and loses nothing.

**Test.** `TestOneCommandAtATimeTakesANodeOutOfAShard`, `TestNodesAreFoundWithoutTheirPidFiles`.
