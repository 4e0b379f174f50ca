# Bug 368: a node with a queue took its peers for silent

**Found by** a model that played `TestTroubleMakesNoWork` under 24 seeds. Where the target has twice its work, three sent over a tenth more datagrams than a calm storm, and the worst 15%. Any change to a message could so fail the test's own seed.

**Cause.** The mesh allowed for its own lateness only when a turn began late. A loop that is busy is never late in that sense, but what it reads has waited for 100 ms or more.
Its peers' answers were in that queue. So it gave up their routes, guessed detours and searched, and each probe asked for two answers that joined the queue.

**Fix.** Verdicts and probes wait for as much longer as the last datagram read had waited, once that is over 15 ms (`Mesh.unread`). The four worst seeds now send at most 3% more.

**Tried first,** on the side of the peers:

| change | the worst of those seeds |
|---|---|
| No detours to a peer whose late answers show that nothing was lost | 13 to 14% more |
| A node with a queue answers pings at most every 10 ms | 11% more |
| Both, with the fix | 2.5% more, so they were left out |

**Cost.** A node that is behind finds a peer dead later by the length of its queue. It could not have known sooner.

**Test.** `TestANodeThatFallsBehindWithItsSocketTakesNoPeerForSilent`.
