# A check of growth, revisions, histories and plans from outside

A model that had written none of this followed the manual, on real processes and two processors of a busy machine.
Each phone was a `baton phone` in a network namespace, and moved between two planes every 7 s. It sent numbered voice and data to an echo behind a gateway. Both ends recorded every packet.

| run | what happened in it |
|---|---|
| Growth, before and after the fixes | 18 phones and 14 addresses. `apply` added a pool with an anchor shard, a ground core and a plane's shard, and retired that shard. Each was killed twice first. One node was killed or paused about every 8 s. Bundles, bars, exports and backups went on. Then a restore. |
| Midnight | 12 phones through a real midnight in Asia/Kolkata. One home was wholly down across it, and the other's leader was killed 50 ms before. Then a backup from before midnight was restored. |
| Two operators | Revocations from a second directory while four nodes were down. Imports, and changes of plans around a restore. |

| promise | verdict |
|---|---|
| The bill is the bytes that arrived, and no packet or record comes twice | Held to the byte, for all 48 phones |
| No address is held twice, and none moves | Held |
| A killed `apply` can be run again | Held |
| A prepaid phone stops at its balance. A repeated bundle counts once, also after a restore. | Held |
| One renewal a month, through a lost leader, a stopped home and a restore | Held at midnight. **Broken** after a change of day: [622](bug-622-restore-renews-twice.md) |
| A postpaid subscriber is slowed, and sped up at the renewal | Held |
| Each threshold reaches a receiver that fails one request in four, signed | **Broken**: [626](bug-626-no-notice-at-the-end-of-a-prepaid-allowance.md), and by reading, [624](bug-624-thresholds-of-the-wrong-size.md) |
| An import can be repeated | **Broken**: [623](bug-623-import-counts-expiring-bytes-twice.md) |
| Another day takes effect at the next renewal | **False.** An earlier day that has passed renews at once. That is still once in the calendar month, so the manual was changed. |
| A bar takes 5 s at most | Held: no packet passed after the command had returned |
| A revoked token ends at nodes that were down | Held. No node was seen to accept it. |
| Only `places` and `admin` read where phones were | Held for five roles on four routes |
| `who-had` names the holder, also after a restore | Held |
| Bad input gets a clear error | Of 32 ways to save the file, 25 were read rightly and 7 refused. **Broken** for pools: [625](bug-625-pool-that-cannot-be-routed.md) |
| No call drops | **Not judged.** Both runs of growth had silences of 0.30 to 0.43 s, mostly in many phones at once. The histories list one. The single sending thread shared its processors with some 40 processes, and its own stalls were not recorded. |

Not tried: standard UEs, cuts of the network, several machines, and an upgrade among these changes.
