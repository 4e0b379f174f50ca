# Bug 4033: a keeper that had rebooted got no copies for five minutes

**Found by** a model tester of machines' faults.

**How it showed.** A keeper's machine was rebooted, and 20 s later another plane was lost. All 20 of its UEs lost their sessions, and took 82 s to be served.

**Cause.** An edge sends an idle UE's copy once in five minutes, and nothing told it that its keeper had lost the last.

| option | verdict |
|---|---|
| Send all copies again after any new handshake | A takeover would then be sent 25,000 copies that it has. |
| A numbered message to every edge | It keeps a link to each for ten minutes, and to a dead one for days. |
| **An edge that begins with no records says so in passing, until each other edge has answered** | Chosen. The copies then go at the pace of any that are owed. |

**Cost.** One new message, from level 7. Each lane of a fresh edge exchanges it with every other edge.

**Test.** `TestAKeeperThatHasRebootedIsSentItsCopiesAgain`.
