# Bug 1041: second legs and messages overfilled links that had room for their calls

**Found by** a model that traced tests which passed by luck. `TestAStatedRateKeepsItsBudgetClearInAStorm/bytes` failed 2 seeds of 8. The guess had been a burst of messages. A count of each link's bytes by kind, every 100 ms, showed otherwise at once.

| cause | fix |
|---|---|
| Another plane's second legs were relayed by the thin one. After their rest they return by degrees, but only if their gate was open, and it was still opening. So they came back at twice the link's rate within 100 ms. | They return by degrees unless the gate is shut. |
| Leg 1 shares the primary when its alternate is full or lost, if the primary has had no queue for 1.5 s. Admission keeps a thin link 90% full with no queue, so its load went to 180%. | A route is remembered as thin for 30 s. |
| On such a link, bursts of `Bulk` built a queue in steps, which passed for a longer path. | A thin route's delay counts as a queue however it came. |
| `Bulk` could burst 4 KiB with a window of 1 KiB. | Its burst is no more than that window. |

That test then passed 12 seeds of 12.

**Cost.** For 30 s after a queue of 40 ms on a direct link, calls have no second leg while their alternate is full or missing.

**Tests.** `TestLegOneReturnsToARestedAlternateByDegrees` and `TestLegOneKeepsOffAPrimaryThatWasThin`, which draw nothing by chance.
