# Bug 292: an attach that was granted as its home's leader died took 4 s

**Found by** the lab: `site-failover.yaml` missed its bound of 2 s on attaches, for three phones of 2,000.

**Cause.** The old leader logged the grant, and died before the owner had told the phone. The phone repeated its response. Challenges live only in a leader's memory, so the new one said that this had expired.
The phone began a second attach, which had to replace the first session. That waits for the owner's surrender. The owner's shard had lost a replica with the same site, and a surrender waits 3.1 s for such a one.

**Fix.** A leader that lacks the challenge looks for the session. If the shard at which the phone asks owns it, the leader says nothing, as the old one would have, and the owner answers. It grants nothing on a response that it cannot check.

| `site-failover.yaml`, cut to 13 s, six seeds | runs with an attach of over 2 s |
|---|---|
| Before | 3, each with 3.98 s |
| After | 0 |

**Cost.** One look-up for a response whose challenge is unknown.

**Test.** `TestANewLeaderRefusesNoAttachThatTheLastOneGranted`.
