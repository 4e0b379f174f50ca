# Bugs 1291 to 1293: what the next holder of an IMSI still got

**Found by** a test that gives a subscriber and an application every kind of state, deletes both, and gives their names to others, at the same home and at another. It compares the new subscriber with one whose IMSI nobody has had. Texts, reports, credit, bars and tokens were [already apart](bug-919-names-given-out-again.md).

| bug | how it showed | cause | fix |
|---|---|---|---|
| 1291 | The new phone got the old one's address at once, and so whatever its peers still sent. Its history, even by number, had the end of the old session. | An attach keeps the address of the IMSI's last session. | It gets another if that session was an earlier holder's. Such a session makes no more events. |
| 1292 | `who-had` and `emergencies` named the IMSI with no mark, so they pointed at its new holder. | Only histories knew of creations. | Both ask the histories when each IMSI was last given out. |
| 1293 | A new application's request got the old one's answer, and its text was not sent, if both had one `Idempotency-Key` and body. | A key went with its token's name, which is the application's. | An application's token that is made at level 5 goes by its hash. Earlier ones keep their names, so that no repeat across the upgrade is sent twice. |

The first try at 1292 read each IMSI's own bucket of events. A page of 200 would have read a third of the store, so creations are now copied to a bucket of their own.

**Cost.** An import writes two events for each subscriber. Those two routes ask every home's replicas once more.

**What is left.** A mark needs the event of the creation, so there is none across a restore, or for a creation under 0.6.0. Top-up keys and the SQN stay with the IMSI, so that a move between homes repeats no payment and no challenge. Usage that the old phone reports late is dated, in a history, when it arrives.

**Test.** `TestTheNextHoldersOfANameGetNothingOfTheLast`.
