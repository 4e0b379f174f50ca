# Incarnations

A replica that is moved may go on running at its old place. Only one of the two may vote.

| option | result |
|---|---|
| Fence by address, as before | Any node with an old file undoes it, and so does a return to the old address. |
| Fence in the mesh, by a number in the handshake | It lives in a file that a machine can miss, and a new disk forgets it. |
| New credentials for each move | The same, and every move would need secrets carried to a machine. |
| Raft's change of members | It needs a leader, which a shard with two lost sites lacks. Names are places in the file. |
| Number every life automatically | A restart cannot be told from a move, so a partner could never vouch, and R5's 20 s would go. |
| **A number in the file, raised by each move, which peers store** | Chosen. |

Each rule below has a switch in `spec/incarnations.pml`, and the model fails without it.

| rule | without it | states to the failure |
|---|---|---|
| A peer stores the number before it answers | Both peers restart, and take the old process back. | 68,452 |
| Answers carry all the numbers | An empty disk takes it back. | 27,519 |
| The newcomer asks twice, of the same lives | One peer answers, loses its disk, and recovers from the other before that has been told. | 16,953 |
| It needs both peers | The old process goes on with the third. | 2,362 |
| A superseded answer is dropped | A peer recovers from the old log. | 56,916 |
| A peer that is bound to the old process waits | The old one forwards on a pledge that is no longer kept. | 18,480 |
| So does one that has just restarted | The same, and the old one can vouch for that peer's next life. | 1,989 |

The whole model has 60,016 states. Asking twice stands in for the crash vectors of diskless recovery. Those would have stalled a shard whose followers had never spoken to each other.

The model has three replicas and no log. `TestChaosWithMoves` adds shards of five, leases and logs, and passed 1,800 seeds. A counter-example is most likely where the two meet: a move in a shard of five or seven, during an election.
