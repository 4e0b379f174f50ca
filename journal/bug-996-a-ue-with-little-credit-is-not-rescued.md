# Bug 996: a UE with little credit is not rescued (open)

**Found by** the audit, once a model had taken out an excuse ([bug 941](bug-941-audit-rules-that-could-not-fail.md)).

**How it shows.** In `edge_cores`, three UEs got 5GMM #9 three seconds after they spoke under the announced target of an edge that was cut off.

**Cause.** All three were prepaid, and had been topped up by a few kB a second before the cut. Their contexts were at the right edge. A standby edge cannot know what the old one has spent since its checkpoint, or is spending still, so it goes on only with 64 MiB in hand. The test shows it on simulated time, so busy processors are not the cause.

| option | verdict |
|---|---|
| Rescue it all the same | Both edges may spend the same credit. |
| Rescue it with no credit, until the old owner has surrendered or lost its lease | It keeps the address, and has service no sooner than by registering. The home would need a new way to settle a balance within a session. Not tried. |

**Test.** `TestAUEWithLittleCreditIsRescued`, which is expected to fail.
