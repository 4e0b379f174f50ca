# Bug 375: a moved gateway node's old process displaced the new one

**Found by** a model that tested the operator's tools.

**How it showed.** A machine died, `apply` moved its gateway node, and the machine booted with its old files. A call lost up to 17 frames, the new process took up to a minute to stop, and a few packets were never billed.

**Cause.** A handshake told every node its place but a gateway node. So the old process shook hands, through a neighbour that had the old file, and took the new one's links. The slow stop was [bug 366](bug-366-old-process-wedges-its-stand-in.md).

**Fix.** A gateway node is told its place too, which deletes an exception. The finder's script, on a crowded machine, with the fix of 366 in both builds:

| the old machine | build | most frames lost by one flow | bytes never billed |
|---|---|---|---|
| Boots | Before | 17, 15, 12 | 0, 800, 1,300 |
| Boots | After | 2, 2, 7 | 500, 100, 0 |
| Was cut off, and heals | Before | 1 | 0 |
| Was cut off, and heals | After | 1 | 0 |

**Cost.** 16 bytes in a handshake with a gateway node, once the file has a revision. An old process that was only cut off can no longer hand in its counts through a relay. Its anchors have all but its last 100 ms, as when its machine dies, and `apply` refuses to move one that they hear.

**What was left.** One packet went unbilled in two runs of three. It was not traced. By reading, an anchor replica on the same machine starts with the old file, and has a link to the old process until it takes its leader's.
The old process then sends out what it is given, and nobody takes its count.

## The log says where the gateways are

A ground shard's leader logs the gateway nodes' places at each revision. A replica applies the log before it gains a forwarding lease. If it has had none, and its own file has a gateway node at an earlier place, it does not use the lease until it has the new file.

| other way | why not |
|---|---|
| The leader's revision in each lease | A leader's own file may be the old one, as when the machine that boots is elected. The log never falls. |
| Hold back for any revision that a replica lacks | One that cannot take a file would then carry no calls, though no gateway has moved. |
| Stop a replica that is forwarding | Every follower has the entry up to a second before the file, so each move would silence their calls. It has no link to an old process that boots later. |
| The gateway sends nothing out until a majority has greeted it | It needs no format. But it could not start beside a shard that is down to one voter. |
| A move raises the node's credentials | The replica with the old file does not know that either. |

It takes level 4. **Cost:** one entry in each ground shard for each revision. A replica that returns with an old file forwards a second or two later.

**Tests.** `TestAGatewayProcessThatAMoveLeftBehindIsRefused` and `TestAReplicaWhoseFileHasAMovedGatewaysOldPlaceForwardsNothing`. The second replaces a marked test of the mesh alone, which asked that the stale replica have no link.
It still has one, and gives it no packet, since it forwards none. The finder's script on real machines was not run again.

## A shard that was wholly down during the move

It has no entry for the move, and its files are old. Until it hears a node with the new file, all its inputs are those of a federation in which nothing has moved. To forward nothing until then would stop every shard that restarts while it is cut off.
Its replicas keep the old process's Acks meanwhile, and hand them home once that is shut out. So the loss is that of a gateway whose machine dies.
`TestAShardThatWasDownInAGatewaysMoveBillsWhatTheOldProcessSentOut` plays it in the simulation: the old process carries a call for 5 s, is shut out, and dies with its slate. All of 20 seeds kept the promised 100 ms, so no bug is left here. The test has never been seen to fail for a bill.
