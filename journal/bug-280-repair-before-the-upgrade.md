# Bug 280: a repair made by 0.4.0 was not fenced after the upgrade

**Found by** a model that tested the operator's tools.

**How it showed.** 0.4.0 repaired a lost site, and the federation was upgraded. The site came back with its old file. Both processes of one node ran, a cut split the shard, and 6 of 49 confirmed top-ups were lost.

**Cause.** [Incarnations](incarnations.md) tell such processes apart, but 0.4.0 raised none, so both had zero.

**Fix.** What 0.4.0 did raise is the file's revision. A handshake tells a node of incarnation zero the sender's revision, and a hash of that node's address in it. A process with an earlier revision and another address breaks off. So it gets no keys, and cannot displace its stand-in's either.

| other way | why not |
|---|---|
| Read `moved_from` as incarnation 1 | It misses `apply`'s moves and a second repair. After a `--return`, a stand-in with an old file would outrank the true node. |
| A step of the upgrade that raises incarnations | It can be left out, and the shard is open until it is done. |
| Compare addresses in the replica's hello | The two processes would still take each other's place in the mesh. |
| Have each side send its own place | Built first. It lengthens every handshake, also at revision 0, where no such move can have been. |

**Cost.** 16 bytes in a handshake, once a file has been applied. The old process does not exit, since one stolen node could then stop any other. A move by hand under 0.4.0 raised no revision: the upgrade has a step for it.

**Test.** `TestAProcessThatARepairLeftBehindIsRefused`.
