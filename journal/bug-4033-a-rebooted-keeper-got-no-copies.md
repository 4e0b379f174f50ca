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

**A failed try.** The first fix passed its test, and its outside case was still wrong. It took an edge for fresh if its records were in their first turn, and a real host commits once before it gives them to the edge. The rig now does so too.

## Bug 4161: no real edge ever told its core that it had begun afresh

The same test of the first turn set that word, from which a history learns that an edge's calls are lost. It now goes by the absence of the edge's record of its uptime.

**Runs.** The outside case of 4033 was right three times in a row.
