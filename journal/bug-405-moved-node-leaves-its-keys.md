# Bug 405: a moved node leaves SIM keys, and the key to them, on its old machine

**Found by** a model that read the manual, which told the operator to delete them.

**Fix.** The process that a move dismisses closes its disk, and asks the new place's `/readyz` for up to 10 minutes. A node is ready only with a forwarding lease, which its leader gives to a replica that has caught up. Then it erases the disk and the credentials. Otherwise it logs what to delete.
It cannot ask through the mesh, since its shard has shut it out.

It keeps whatever may still be needed:

| kept | why |
|---|---|
| Everything, after a repair | `repair --return` goes back to that disk. |
| Everything, if the new address is this machine's or another process has the disk | The successor may be running on it. |
| `nodes/NAME` beside `secrets/` | Renewals are made from that copy. |
| The audit log | No other node has it. |

A node that starts and finds its address elsewhere erases nothing: a machine that has only lost its address looks the same.

**Test.** `TestAMovedNodeErasesItsOldMachineOnlyOnceItsSuccessorIsReady`.
