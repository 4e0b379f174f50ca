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

## A node that was away

It took a revoked token until it heard a peer: at each restart, and for as long as it was cut off. A ground node now serves a token only within 10 s of asking a ground leader, and with the signed list that the leader had.
It asks its own each second, and up to four others while that is silent, so a node whose shard has stopped still serves the others' subscribers. A request waits up to 2 s for that word, so a restart refuses nobody.
`/v1/status`, `/v1/whoami` and the tokens' hashes are exempt with the monitor's routes, which answers the objection above: a shard with no quorum can still be asked what it lacks.

**Cost.** A node that reaches no ground leader no longer shows the histories on its own disk. A leader asks itself each second. A swap may take 4 s in place of 1, so that overload does not close the API.

**What no fix can do.** A shard that keeps its quorum while it is cut off from the operator and from every other shard cannot learn of a revocation. `token revoke` names its nodes, and exits 1.

`TestNodesPassARevocationOnToOneThatWasAwayOrIsEmpty` shows it, with the siblings paused.
