# A restore makes a new federation

A home's state from the past is dangerous: the planes, anchors and SIMs have seen later epochs, SQNs and addresses. These options were weighed, not built:

| option | why not |
|---|---|
| Put a copy of a node's disk back | It is the old disk that recovery exists to distrust, and it is sealed with one node's key |
| Load one home into the running federation | Its feeds, leases and usage streams would all start again, and every peer would have to tell that from a replay |

So a backup is logical, and goes into a federation with new authorities, which no old node can join. Only the home key and the backup key carry over.

The checks are in `baton init`, not in `baton restore`, because a running federation could hand out an old address before the restore began. The lost time is
written into the federation file. That gives a floor to subscribers who were created after the backup and are imported again.

The SQN margin is bounded from above too. A SIM may reject a step of more than 2^28, and a resynchronisation never lowers the home's number. A margin of
10,000 authentications a second would pass that in eight hours; 100 a second lasts 31 days. Nothing enforces these rates, and the manual states them as assumptions.

How a backup survives changes while it runs, and why the new federation starts closed, is in [closed-restore.md](closed-restore.md).
