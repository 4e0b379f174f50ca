# Bug 620: a quick renewal undid part of an edge's revocation

**Found by** a model that read the fix of [bug 512](bug-512-revoked-edge-carries-on.md). The simulation then showed a stolen edge carrying calls 4 s after the homes had the renewed file.

**Cause.** The homes ended an edge's sessions only while the file called it revoked. A renewal erased that. A large shard had not finished its round by then, and a home that was down or cut off never began one.

| option | verdict |
|---|---|
| `renew` waits for every home's round | One silent home would hold up the edge's return. A thief could also wake a spare epoch after the round. |
| Any rise of the serial ends the edge's sessions | Needs no new key. But a routine renewal would end them all, though an edge keeps its UEs through a restart. |
| **The file remembers the revocation** | Chosen. A renewed edge's entry has `last_revoked`, and the home notes the edge's serial beside each secret. |

The serial is the one in the leader's file, and is in the log entry, so replicas agree. A leader whose file is behind notes too low a serial. That UE registers once more, which errs on the safe side.
Only edges get the key, and they need level 4, so no earlier release reads it.

**Cost.** The round of 1,024 subscribers a tick now goes on for as long as an edge that was ever revoked is in service. It was not timed.

**Test.** `TestARenewalLeavesARevokedEdgeNoSession`. It also demands that the renewed edge keeps its new sessions.
