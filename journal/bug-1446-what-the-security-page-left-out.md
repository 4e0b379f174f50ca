# Bugs 1446 and 1447: what the page on security left out

**Found by** a model that tested the operator's tools from outside, with a capture of the radio and the memory of its own processes. 0.6.0 has both.

| bug | how it showed | cause |
|---|---|---|
| 1446 | A listener read a phone's cell in each attach and resumption, the causes of refusals, and the session, epoch and profile version of each record. The page said only that it "learns that a session is moving". | A core must route and answer those before it has any key for the phone. |
| 1447 | K_AMF was at a standby edge 200 s before a move, and stayed after that was withdrawn. The page named only the edge that a UE is being handed to, and lacked two other keys. | A rescue needs it there. |

**Fix.** Both are how the protocol is meant to work, and no promise hides either. So [the page](../docs/reference/security.md) was wrong, and now says so. To seal the cell and the counters would change every phone's messages, and was not tried. No test reads that prose.
