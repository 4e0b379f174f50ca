# Bug 375: a moved gateway node's old process displaced the new one (partly open)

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

**What is left.** One packet went unbilled in two runs of three. It was not traced. By reading, an anchor replica on the same machine starts with the old file, and has a link to the old process until it takes its leader's.
The old process then sends out what it is given, and nobody takes its count.

| a way to end that | why it is not in the code |
|---|---|
| A replica forwards nothing until it has its leader's revision | It changes the forwarding lease, and needs a model and the simulation, which has no revisions. Not tried. |
| A move raises the node's credentials | The replica with the old file does not know that either. |

**Tests.** `TestAGatewayProcessThatAMoveLeftBehindIsRefused`. `TestANodeThatBootsBesideAMovedGatewaysOldProcessGivesItNoPacket` is marked as a known bug, and shows that link, not the bill.
