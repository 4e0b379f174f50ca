# Bug 347: once credentials had ended, a link that had only ever been one-way was of no use

**Found by** the model that made the fix of [173](bug-173-revoked-node-still-trusted.md), which caused it, by running the mesh's tests with a revocation in the file.

**How it showed.** In the simulated network, a node that restarted in a ring of one-way links never reached its peer. Nor did any node in a ring that was there before the first revocation.

**Cause.** Two nodes need each other's certificates for their keys, and a card is believed only if it echoes a cookie. Over a one-way link none comes back.

**First fix.** A node whose card goes unanswered asks its neighbours for that certificate, under keys that it has. That covers a node that restarts, since its siblings have them all. It does not cover a whole core, or the first revocation.

**Fix.** The echo goes the long way round. A node that hears another, and gets no echo from it, floods its own card as an *errand*, with the other's cookie in it. The answer comes by the one-way link.
So a certificate is still checked only after an echo. The steps of the long way may lack keys too, so an errand has a MAC under the member key as well, which a relay accepts from a node that does not echo its own cards.
Helpers are now all that have answered, near and far by turns: the first four could all be of the core that had restarted.

| other way | why not |
|---|---|
| Check a card with no echo | A thief could then use up the checks. And the sender still lacks the receiver's certificate. |
| Swap cards from the first start, and keep them on disk | It leaves nodes that have never met, and gives the mesh a disk. |
| Put other nodes' certificates in each unanswered card | A node that has not restarted sends no card, and cannot know that its one-way link ends at one that has. |
| Run an errand for every card that is lacking | Every node would flood for every dead one, for as long as it was dead. |

**Tries that failed.** A restarted core gets envelopes that it has no key to check, and an outsider can send the same.

- Counting none of those as heard left some links without keys for good: the slowest of 150 joins took 37 s.
- Counting them only from a core that had passed on an errand broke in the model with four nodes and one lost card.
- They now count at any node that has had an errand which one relay could not deliver. The slowest of 300 joins took 5.8 s, half of them with 10% of loss, against 2.9 s with no revocation.

With the third try at 1 s, a dead relay cost a call 119 ms at the end of the member key's second. It now goes at 750 ms.

**Cost.** Nothing until credentials first end. Then a thief who names a node that is down can have each node send 100 datagrams of errands a second, after a first 1,000, and so delay the first use of a one-way link.
An outsider can do the same only at a node among one-way links, in the name of a node whose card that has never had.

**Test.** `TestLinksThatWereOneWayBeforeTheFirstRevocationStayInUse`, `TestWholeCoresThatRestartAmongOneWayLinksJoin`, `TestAThiefRunsFewErrands`, `TestANodeThatRestartsAmongOneWayLinksGetsCardsFromItsSiblings`.
`spec/relayedcards.pml` has the errands and the helpers. It also holds with four nodes, in 1,777,044 states.

## The mesh's other tests, with pairwise keys forced on

Ten failed. Three assert what holds only without such keys. One counts datagrams from the second second on, while 300 cores are still swapping cards.
Three pass if the nodes have run for a second first. One of those is a real cost: with feeders of 100 ms, a cut 2 s after every node has started silences calls for 297 to 317 ms, and later for 197 to 216 ms.
The last three are at their limits either way: two of them also fail with that second added and no such keys, and the third then fails by one shed frame.

## The silence at a revocation

Calls on a cut-off plane were silent for up to 0.36 s during a revocation on busy processors. The cards are not the cause: a change of the lease, which sends none, does the same.
These are single runs of 16 processes and a delay line, all on two processors:

| what happens | longest silence, in seconds |
|---|---|
| Nothing | 0.02, 0.02 |
| A revocation | 0.21, 0.24, 0.25, 0.43 |
| A change of the lease | 0.16, 0.17, 0.29, 0.37 |
| No command, and 16 busy loops for 0.3 s | 0.10, 0.19 |

Every node takes the file at once, which fills both processors. Links then seem silent, and the nodes send about six times as many datagrams for up to a second. Nothing was changed for it.
