# Bug 1802: a waiting call was sent to a core that had failed

One end of a call waits up to 3 s for the other before its Handover Command. The source went by the answer that the target had given before that wait. So a UE was sent to a core that had been dead for 2.5 s, and its call stayed silent.

| option | verdict |
|---|---|
| Ask the target again after each wait | A round trip more for every call that takes turns, and two ends that go together would need two answers at once. |
| The target rejects its UEs when its core falls silent | The rejection can cross the command. A stall of 200 ms would then strand a UE that is on its way. |
| An edge says on the mesh that it is not ready | One dead shard would stop the handovers to all the others. |
| The source watches the target's core itself | It has no link to that unless a move is announced, and does not know the shard. |
| **The source watches the target edge, and that says when its shard falls silent** | Chosen. It costs no message while all is well. |

The check is where a UE is lent, so it covers idle moves and fetches too. A connected UE that is still served first waits 400 ms, since the silence may be a stall.
A source that hears no home either takes the silence for its own, and sends the UE.

**What is left.** A quiet link is probed every 500 ms, so a failure in about the last 700 ms before the command is not known. That was [bug 1822](bug-1822-a-way-back.md).
