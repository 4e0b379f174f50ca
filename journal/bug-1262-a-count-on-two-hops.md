# Bug 1262: a count on its second hop could come after its credit was returned

**Found by** the model that built [rehoming](rehoming.md), by reading. Only a test of one leader's state has shown it.

**Cause.** During a session's second move, its issuer sends counts to the giver, which sends them on. The taker gives credit back on the issuer's attestation, and that comes straight.
The first hop was covered: the issuer asks the giver to reckon, in the same feed as the counts. Nothing covered the giver's feed to the taker.

| option | verdict |
|---|---|
| A fourth version of the layout, once `apply` has seen all feeds drain | Exact, but no credit would come back until an interrupted `apply` was run again. |
| The attestation takes the counts' way | New messages, and the issuer does not remember which way each went. |
| **The taker then asks every home once more, and waits for the answers in their feeds** | Chosen. It changes no message and no log. |

**Cost.** After a federation's second rehoming, credit of adopted sessions comes back up to a second later, and only while every home answers. Holds and barriers waited for all of those already. The return of what a dead gateway had open did not.

**A wrong first try.** Those answers are attestations too, and called for another round, for ever. Seed 31 of `TestRehomingSeeds` never came to rest.

**Test.** `TestAnIssuersWordCountsOnlyOnceTheGiversFeedHasFollowedIt`.

## The first hop

It was not covered for a count that reached an issuer which had yet to log the round's end, or for a dead gateway's, where only the anchor is asked. `spec/attestations.pml` shows both, as `IN_TURN` and `FIRST_HOP`.

**Fix.** From the second round on, an issuer notes where its feeds to the other homes end when it makes an attestation. It sends that once they have applied them. No message or log changes.

**A try that failed.** The taker had the issuer ask every home to reckon, before its own last question: `paths/taker-flushes-both-hops.patch`. It was right, but that step took 4 to 4.5 s each time, and seed 3 of `TestRehomingSeeds` did not come to rest in time.

**Cost.** An attestation waits for a trim of those feeds, which comes every 500 ms. The taker already waited for every home.

**Runs.** `TestRehomingSeeds` and its form with edges pass. Real processes have never shown the bug.

**Test.** `TestAnIssuerAttestsOnlyOnceTheGiverHasHadItsFeed`. Without the fix both cases printed `it attests ahead of the count`.
