# Bug 4007: after a restore, two UEs held one IMS address

**Found by** a model tester of the operator's procedures, who restored a federation with an IMS by the guide.

**How it showed.** The guide gives the new federation another pool, since phones may still hold the old addresses. An IMS address is at the same offset in a fixed range, so the first UE of the new federation got 10.64.0.1, which an idle UE of the old one still had.

**Cause.** `leavePools` compared only pools. `baton apply` had the same gap: it could swap the two ranges, or make a pool of a range that it had just left.

**Fix.** `HeldAfter` lists every address that a phone may hold, of all three kinds and of earlier ranges. `init` and `apply` both judge by it. The note that a restore leaves for later ones now keeps `access`, without which its ranges were unknown.

What should `init` do when the ranges are held?

| option | verdict |
|---|---|
| Always refuse | Safe, but the guide's one command would fail for everybody with an IMS, in a disaster. |
| Refuse IMS sessions for 31 minutes | That refuses emergency calls. |
| Take ranges from 240.0.0.0/4 | Many routers drop them. |
| Choose free private ranges | Chosen, but only in place of the defaults: an operator who has set ranges knows of networks that the file does not. |

The default pool is a /10, and private space has only five of those. The old federation holds three, and the new pool takes one. So `init` halves the pool if that leaves two addresses for each subscriber, and refuses otherwise. A federation of 4 million must therefore name its own ranges, or wait.

**Cost.** The operator has two more prefixes to route after such a restore. Going back to a range that has just been left is allowed, since each address then returns to the session that had it.

**Tests.** `TestARestoreGivesOutNoIMSAddressOfAForerunner`, `TestAChangeOfRangesGivesOutNoAddressThatAPhoneMayHold`.

## What the fix broke (4259, 4261)

A model tester who read the change found that the chosen ranges could hold the gNBs, which `File.machines` does not list. A gateway on the edge's machine then routed their packets to itself, and no UE had service (4259). The choice now avoids every edge, gNB and Diameter address: `TestChosenRangesHoldNoGNB`. The file's own check is not widened, since stored files must still open.

Ranges that `init` has chosen look like an operator's, so the next restore refuses, and says what to give (4261, open). Telling them apart needs a key in the file.
