# Leaders that die one after another

**Problem.** In `scenarios/leader-crash-loop.yaml` each leader dies 30 to 100 ms after its election, and two nodes are never down at once. Yet 194 of 200 calls dropped, with 4.9 s of silence.

**The wrong guess** was that restarted replicas got no forwarding lease. The logs showed each one recovered in 50 ms, and each term committing exactly one entry: its first. That is enough for a forwarding lease.
It is not enough for the lease from the home, which counts only once the home's feed is in the log. The feed takes a round trip to reach a new leader, and none lived that long.
So each restart turned a replica that served into one that did not, and after three nobody did.

| option | verdict |
|---|---|
| Campaign as soon as the old leader's next life is met | Not built. Leaders would live 200 ms longer in this scenario, and a fault that waits for each election would be no better. |
| The home renews up to the time when its feed passed what the replica has | Not built. The home would need a history of its feed, which a new home leader lacks. |
| Serve without the feed | No: a core that was away must drop what it has lost before it serves. |
| Take what is left of a sibling's lease | Chosen. The home already counts leases by shard. It is counted from the request, and waits for the same feed as the sibling's did. |

**Result.** No call dropped and no frame lost; the longest silence was 50 ms. It also mended a fault that nobody had listed: a core that was cut off lost one serving replica for good at each restart,
and an on-board call was silent for 3 s once all three had restarted.

The simulation's checker demanded that each *process* have heard from the home within a lease. It now demands that of the shard, which is what the promise says.
