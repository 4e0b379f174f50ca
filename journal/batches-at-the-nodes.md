# Batches at the nodes

**The problem.** In `standard-storm` the nodes took 124 to 135 processor-seconds, and homes made 9,500 writes where native phones cause 480. A profile put half of the time outside the packet loop. Only a sixth of that half was the state machines' own work.

The first guess was that each secret is logged alone. It is not: a leader already put whatever came within 5 ms in one entry. But each move has an urgent command at three shards, the home's `GiveSecret`, the target's `Renounced` and the source's `Drop`. So five shards wrote 170 times a second for as long as a storm lasted. An entry costs about 1.3 ms at its three replicas: three syncs, ten messages, and a dozen wakings of a loop or a goroutine.

## The choice

No call is silent while those commands wait. The source serves during a preparation, and the target serves before it logs. So they are *routine*: logged at once if the last entry is 40 ms old, and otherwise then. While a leader gathers, the batches that its routine adds to streams go without their urgency. No format changes, and no state depends on it.

| not chosen | why |
|---|---|
| Space out all urgent entries under load | A call that flees a dead core waits for two entries. Its silence of 190 ms could grow by 80. |
| Make them lazy | A lone handover would take up to 550 ms more to prepare. |
| One request for many secrets | It saves messages and no entry, and needs a new format. |
| Take a batch's urgency from its log entry | By reasoning, that never ends. An urgent entry has routine riders, whose batches make the next shard's entry urgent. |

A home tells a preparation from a flight by who asks: only a target is not yet the UE's edge.

## What it gained

`standard-storm` on 32 processors, in turn, with seeds 7601 to 7603. The second column also has three small changes: the key of epochs' secrets is prepared once, drafts are prefetched, and one allocation is gone. Those are the fall in the state machines' row.

| processor-seconds | before | after |
|---|--:|--:|
| **Nodes** | **135, 131, 124** | **96, 93, 96** |
| Packet loops, which carry the log's messages | 71, 70, 66 | 63, 61, 62 |
| Control loops, less the next row | 16, 15, 15 | 7, 7, 7 |
| State machines | 10.7, 11.0, 10.1 | 7.7, 7.4, 7.8 |
| The log's disk | 12.0, 11.2, 11.1 | 2.6, 2.6, 2.8 |
| Go's scheduler | 5.7, 6.3, 4.9 | 2.3, 2.2, 2.4 |
| Its collector | 4.0, 3.8, 3.7 | 3.5, 2.8, 3.3 |
| Homes' writes | 9,519, 9,349, 9,646 | 1,652, 1,672, 1,699 |
| The gap's p99.9, in ms | 101, 86, 76 | 181, 102, 72 |

One run of each side dropped calls as they were dialled, before any move. The 181 ms is not explained. Secrets now reach an edge in bunches, which could lengthen its turns. One run of each with 8,000 UEs on four processors had 48 ms with gathering and 53 without. `quick-storm` was not timed both ways.

## The floor, and what is left

By calculation a move is 12 commands and stream entries at three replicas each, and 40 hashes: about 6 µs, or 0.3 s for the storm's 50,000. Usage adds 0.1 s, and 3,000 entries with one sync at each replica about 1.3 s. The control plane now takes 23 s, where it took 48, so it is still over ten times that floor.

No function has more than 2 s of it. Counts and receipts take 2.6 s, reports 1.1, and readings and drafts 1.3, mostly in cache misses on state that is visited once a second. Histories take 0.3 s.

A later profile, of 8,000 UEs on four processors, had 32 s. Sending datagrams took 17% of that, waiting for and reading them 7%, the control loops 20%, and Go's scheduler 6%. No function outside the kernel had over 3%. The likely way to less is fewer turns, which would add to the voice gap, so nothing was changed.
