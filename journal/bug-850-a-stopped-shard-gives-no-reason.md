# Bug 850: `baton status` gave no reason for a stopped shard

**How it showed.** The recovery guide said that `baton status` names what a stopped shard waits for. Following the guide on three machines, with two stopped and one started again, gave only this for each shard:

    ground-1.0: the shard did not answer; it has lost its quorum or is cut off

All three sites showed `0/3`, though six of the nine nodes were running. An operator could not tell which machine to go to, or that the disks were empty.

**Cause.** Each node does know what it waits for, and says so at `/v1/node`. The command asks every node, but kept only the answers of nodes that their leader hears. A shard with no leader therefore had none.

**Fix.** It also keeps the answers of a silent shard's nodes, and prints a line for each. That adds at most 0.2 s, since those requests were already under way beside the 1.5 s wait for the shard. `TestStatusSaysWhatAStoppedShardWaitsFor` shows it.

The table of sites counts such nodes as up too, which `TestAFederationWithNoSitesIsRepairedByMachine` checks.
