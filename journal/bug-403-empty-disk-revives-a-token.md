# Bug 403: a revoked token works again on a node with an emptied disk

**Found by** a model that read the code and the manual.

**How it showed.** A supervisor started a node on an empty disk, on a machine whose `tokens.yaml` was from before a revocation. The node took the revoked administrator's token until somebody ran `baton apply`. So did a node that had only been down at the revocation.

**Cause.** Tokens came only from the operator's command and from the machine's file. The fix of bug 331 covered the commands that start empty nodes, and no other way to start one.

**Fix.** Nodes keep the latest signed list, and pass it on in the swap of federation files that they already make. A node whose disk was empty answers 503 until a peer that is not in doubt itself has named the revision in force, and it has that.
A mark on the disk keeps the doubt across a restart. The node is not ready until a peer has spoken, so `baton replace` returns a node that works.

| not chosen | why |
|---|---|
| Take the leader's list unsigned, as an empty node takes its federation file | It would work for lists that were copied by hand. But then a node could make up a token for another. |
| Doubt whenever the disk has no list | Disks of the first release have none, and all their replicas would wait for each other. |
| Doubt at every start | A shard with no quorum could not be asked anything. A node that was away takes a revoked token for up to a second after it hears its leader, and for as long as it hears none. |
| Refuse the `monitor` role's routes too | `replace` and the offer of a later list need them. They show nothing of any subscriber. |

**Test.** `TestNodesPassARevocationOnToOneThatWasAwayOrIsEmpty`, `TestAnEmptyNodeRefusesEveryTokenUntilItHasTheListInForce`.
