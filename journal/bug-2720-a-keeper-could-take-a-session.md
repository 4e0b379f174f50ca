# Bug 2720: a keeper could take a session

**Found by** reading the fix of [1831](bug-1831-an-idle-ue-behind-a-cut-off-plane.md). A keeper's copy had the epoch's secret, and the home asks for nothing else. Only honest edges waited for the SIM. So one broken edge could take sessions from the whole federation, where in 0.7.0 it had only those that it had served or that were due there.

| option | verdict |
|---|---|
| Send copies only for announced moves | That is 1831 again. |
| The home checks RES* in a rescue | The same secret fetches a handover's epoch, which has no challenge. |
| The home keeps the copies | A checkpoint in the log for every 128 frames of every call. Only reasoned. |
| **Seal the copy, under a key that the home gives only to one who has the SIM's answer** | Chosen. It adds no message to a rescue, and no state to a home. |

The key and a *claim* are both derived from the epoch's secret. The keeper has the claim, and asks for its challenge with that. The home's answer already had the new K_AMF locked by RES*. It now also has the copy's key, locked by that K_AMF. The exchange is otherwise as it was, so `spec/contexts.pml` stands.

**What a keeper can still read:** the session's ID and epoch, the UE's two 5G-TMSIs, and K_NASint and K_NASenc. It needs those to page the UE, to know its first message, and to read its ciphered answer. It has no K_AMF, which would give the key of late usage reports, and no IMSI, address or cell.

**What is left.** An edge that is asked about a stranger can have the asker put a challenge, and is sent the answer. That gets it the UE, by a keeper's copy or from the holder itself. In 0.7.0 every edge was asked, and could do the second. A mark in the RAND that honest edges refuse to relay would close only the first, so it was left out.

**Cost.**

- A roamer's home has no SIM keys to lock with. So a roamer that leaves a cut-off plane unannounced registers again, as in 0.7.0. Its keeper still says which edge has it.
- Homes take a claim only at level 6. Until then no keeper's copy opens, again as in 0.7.0.
- Each copy costs its sender one AES-GCM seal and a derivation of the NAS keys. That was not measured.

## Which edges are waited for (2721)

Below level 6 a fetch gave up on any silent edge, since one of 0.7.0 reads no question. The mesh does not know a peer's release. But only replaced edges have lanes, so any message for a lane shows one, and keepers' copies pass between all pairs of edges.
An edge that has sent the asker nothing since that started, and that no keeper names, was still taken for an old one. A greeting between all edges would have closed that, and would be code only for the hours of an upgrade.

No greeting is needed. An edge already tells a sender that it is busy when it takes a message late. It now also does so when a question comes behind others that are late, so the asker hears from it by its second round. And an edge of 0.7.0 is silent but within reach, so one that is out of reach is given the 6 s of a stall, whatever its release.
