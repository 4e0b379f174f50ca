# A check from outside, where features meet

A model that wrote none of them ran rehoming and moves of anchors together with texts, plans, roaming, billing and backups. It used running processes and real clients, in network namespaces on two busy processors.
It recorded what each client sent and got. Every 6 to 10 s a node was killed or paused, and each `baton apply` was killed once.

| run | what went on | result |
|---|---|---|
| A, four times | 4,000 subscribers, and 8 to 12 phones in calls. Texts, top-ups, bundles and their repeats, webhooks, two billing consumers and backups. A ground core is added, homes swap, anchors move, a core is retired, and a shard goes from three replicas to five. Then a removal and a restore. Three runs began with an upgrade from cd0bc24, with four of its phones. | Bugs [774](bug-774-texts-keep-a-retired-home-draining.md) and [777](bug-777-who-had-after-rehoming.md). In the last run every bill and balance was exact, and 4,108 texts were billed once. Those for running receivers came once and in order. |
| B, once whole | PacketRusher's UEs as another federation's roamers, with N2 handovers during a rehoming, a move of anchors and a retirement. UERANSIM would not select a network other than its SIM's. | Bug [778](bug-778-history-lacks-a-homes-usage.md). Bills were exact, the partner got just its records, and its bar held. |
| C, twice | 30,000 subscribers, Kannel in both directions, and five clients that edit, delete and create subscribers against a model. Whole shards are killed too, and the first ground shard is retired. | Bugs 774 and [779](bug-779-receipt-overtakes-its-id.md). No answer differed from the model. It was not run again after 779's fix. |
| Files | 207 altered copies of TLE, OMM, AIS and GPX files | None was misread. |

Kannel's texts seemed to be out of order. A capture showed that Kannel had sent the short ones in that order.

The first three runs of A had silences of up to 1.2 s, mostly in all phones at once, on an overloaded machine. The last had none over 300 ms. The sender's own stalls were not recorded, so their cause is not proved.

## What is left

None of these has a test.

- After `--remove`, a history does not say that it lacks the removed home's events, if the present home is older. That is by reading. The layout would need the time of the removal.
- A phone of this release that still has its file from before `finalise` knows no emergency destinations. Its emergency traffic is billed, and is not recorded.
- SMPP gives a receipt for each segment of a long text, though Kannel asks only for the first's, and logs an error for each other.
- [Bug 776](bug-776-superseded-revision-is-taken.md) has a narrow rest.
- Not tried: SMS over NAS with another maker's UE, a ship that sails through a rehoming, and cut links.
