# Moving addresses between anchors, and replacing shards

## The problem

No address could change its anchor. So no founding shard and no ground core could ever be retired, a shard's number of replicas was fixed for good, and a shard that was added without new addresses anchored nothing.
The only way out was to restore a backup into a new federation, which ends every session.

## Designs that lost

- **Send the routes in a parcel, as for subscribers.** The old anchor would stop at its commit, and the new one begin at its own. That is two log writes and a stream between them, with every call of the range silent, and any election on the way drops them all.
- **Let the old anchor feed the new one.** Its log has the fences that the home has not heard of, which is attractive. But the homes must then change over from one feed to another for each session, in order: the very thing that made rehoming hard.
  It would also need a walk over a hash table in bounded steps.
- **Let the old anchor pass on tickets and late packets,** as the first sketch had it, with a rising number on each block for senders to go by. Passing on needs a new kind of frame, since an anchor believes an uplink frame only from its owner.
  It turned out needless: if both anchors have every route and everybody hears both, a late sender's packet simply goes through the old one. The layout's versions already rise.
- **Drop the old routes with one entry.** A scan of the anchor's table breaks the quota. Worse, one home's late entry could delete what another had just copied, if the range came back. The homes' walk that opens routes closes them too.
- **Move parts of ranges.** Every home has a block of each range, one after the other. Half of a range would be all of some homes' addresses and none of the others'. Whole ranges serve every retirement; the cost is that a core with one range cannot be shared out without another pool.
- **Change a shard's members in Raft.** Recovery, the pair of last voters and every leg's choice of replicas rest on a fixed count. Replacing the shard needs none of them changed.

## What was built

Four versions of the layout, in docs/design/rehoming.md. There is no new frame, feed entry or command. An ordinary packet does no more work: each new test comes after the comparison with the first anchor has failed.

Reading the code against the sketch found four things that a copy of the homes' routes does not carry:

1. **Fences that only a ticket has raised,** when a target cannot reach the home, and **which replicas a phone uses.** Waiting for every core's reports would have stalled the move on any cut link, and missed the second. So serving cores claim every moving session at the new anchor, once a second.
2. **A second `Open`.** A session that begins during the walk is opened twice, and `Open` reset the fence. The model's `OPEN_ONCE`.
3. **Gateways' counts that the old anchor keeps.** A home asks the anchor before it gives credit back. The old one now hands them home within a second, and the home has its answer before it stops asking it.
4. **Gateways withdraw routes by core.** They went by the core whose pool it is, which after a move is the wrong one.

`spec/reanchoring.pml` holds in 1.5 million states, and each of its 15 mutants fails. It was written after the code, from the same notes, and found nothing new.

## Sharing versions with rehoming

Each version takes 3.3 s to come into force. One after the other, replacing every shard was estimated at 40 s. A home's walk would miss a session that is on its way to it, so a round may be open only while the anchors are switched.
With that one rule, Joining goes with a round's announcement, Switched with its opening and Parting with its end. Waiting for drains beside the moves, and not after, saves 7 s more.

## The first shard

Much assumed that a core's first shard stays: the handshake's fingerprint, phones that name no shard, relays, gateways' reports and the core's site. A search for `Shard(0)` found all but one, which wrote `shard = 0`:
11 of the first 150 simulated seeds divided by zero in the mesh's flood. The federation's very first shard still cannot be removed. It would have to hand over the plans' revision, the applications' mailboxes and the numbering of revisions.

## A wrong guess about the simulation

Random moves under faults passed at once, but the marks showed 90 finished moves in 150 seeds, nearly all after the faults had ended: each step waits for every shard, and one is usually down.
Each seed now runs to a random step before its faults begin.

## Calling a move off

The first version could only go forward. A new anchor that a firewall hid from the gateways would have held up every later change, and nothing but opening the firewall would have ended that.
Nobody sends to an anchor that is joining, so Parting can follow at once, with no swap, and the same walk closes its routes.

## Every run on real processes

Each ran once, on part of a machine whose load was 80 to 140. Phones changed planes throughout. No run broke a promise, and every bill was exact.

| run | processors | seconds for each change | calls dropped |
|---|---|---|---|
| `scenarios/replace.yaml`, 2,000 phones, before the drains overlapped the moves | 2 | One replica to three: 26.3. A ground core retired, with its leader killed: 28.1. | 0 of 210; one stall of 228 ms |
| 20,000 phones and 200,000 subscribers. The core that anchors them all is retired. | 10 | 14.2 | 0 of 2,100; no silence over 100 ms |
| The same run: three shards then go from three replicas to five | 10 | 27.0 | **12** |
| 400,000 subscribers, 80 nodes. Grown twice, and then ten shards go from three replicas to five. | 18, of 19 needed | 4.5, 23.8, **32.5** | **2,081,** all in the last |
| 400,000 subscribers, 96 nodes. Twelve shards go from five replicas to three; half are retired; a ground core and a plane are retired. | 10, of 20 needed | **34.5,** 26.3, 23.4 | **2,100** |

In the last three the lab's own phones ran 0.3 to 9.8 s late. The stalls began when the new nodes all started at once, and came again while 20,000 sessions changed shards in the middle of a storm, beside the parcels.
So it is not known whether replacing every shard at once drops calls where each node has its own processors. If it does, close one core's shards at a time.
An earlier run with 80 nodes ended in a panic: the lab asked for the status of a node that was yet to be added.
[Bug 820](bug-820-reshape-starves-its-machine.md) has the causes of those stalls, and the later runs.
