# Repairing a lost site

**Problem.** After a site is lost, each ground shard has two replicas, and a second loss stops it. At Tidewater's peak one dead ground core dropped 41,101 of 100,000 calls.

| option | verdict |
|---|---|
| Add a new member, then remove the old | Node ids are positions in the file, in the mesh, the radio and the credentials. Each would have needed a second kind of id. |
| A standby address for each node, chosen through the log | It would repair and return with no operator, but every peer, phone and gateway must then learn addresses from shards. |
| Keep the name, and change the address in the file | Chosen. The new process is a node with an empty disk, which recovery already handles. |

The danger is two processes under one name, since a site that was only cut off comes back running. Peers send to a name only at its address in their file, so the old process can finish no handshake and
prove no life. The test thaws two such nodes and restarts a third, and then loses a second site.

The costs: the file must reach every machine, which Baton does not do itself, and a repaired site needs `--return` to take its load back.

**Three sites cannot be repaired among themselves.** Two replicas at one site commit there alone, so its loss would lose entries. Two voters at two sites only stall. The command refuses.

**What was guessed wrong.** That elections would be the slow part of a failover. They take 0.6 s, and needed no change. The time went elsewhere:

| what | before | cause | after |
|---|---|---|---|
| The slowest attach when a site dies | 4.3 s | Each of its two steps could pick the dead replica, and retries back off. | 1.8 s |
| A bar when a site is cut off | 5.1 s | The command asked a node that was alive and had no majority, and waited for it. | 1.1 s |
| Gateways and phones after a repair | Never found the moved nodes | Only nodes read the file again. | Within 1 s |

**Left as it is.** When a site is cut off, about one attach in a hundred still takes over 2 s, and the slowest 3.5 s: a challenge dies with its leader, and the cut-off replica is still on the air. Quicker retries would
cure that, and add load in an attach rush; that was not measured. A fresh attach of a phone that a ground core holds waits about 4 s for the lost replica's forwarding lease. A lease short enough for 2 s would not outlast an election on long links.

A leader returns to its own site only after 5 s of keeping up, so that a site which comes and goes does not cost an election each time.
