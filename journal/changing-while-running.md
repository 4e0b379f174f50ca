# Changing a running federation

## The problem

Nodes read `federation.yaml` within a second, each from its own machine. That is enough for a change that needs no preparation, such as a new plane.
Retiring a plane needs a drain first, moving a shard needs its nodes taken in turn, and a revocation must reach every node in seconds, whoever copies files.

## How a step reaches the nodes

| option | outcome |
|---|---|
| The operator copies the file at each step | A shard's move is three steps, and a revocation waits for the slowest copy. Kept only for gateways and phones, which have no API. |
| `PUT` with the administrator's token | The client never shows that token to a plane, since a token works on every node. |
| The file in each shard's log | An empty node needs the file to find its shard, and a gateway has no log. |
| Gossip through the mesh | It would reach gateways, and nodes that were down. It is the better design, and was not built: it needs a rule for a 2 MiB message on a thin feeder. |
| **`PUT` of a file signed by the authority** | Chosen. Any token will do, and a replay is harmless because revisions only rise. |

Revoking one of 12 nodes took 0.1 s from the command's start until every other node had the file on its disk, on one busy machine. A ground node that does not answer delays the offer by 2 s.

## Where the wish is kept

A first design saved the wish beside the file, so that a killed run could go on. An edit in place during that time would have been overwritten without a word.
Now nothing is saved: the next step is worked out from the wish and from the nodes. So a retirement is written `retire: true`, which nodes ignore, and not as a deletion,
which they would act on before the drain. The one change that cannot be its own record, several nodes of one shard moved by an edit in place, is refused where the nodes have not read it already.

The tests kill the command after 10 ms, and half as long again each time. Adding a plane took 15 kills, retiring one 15, moving six nodes 13 or 14, and renewing six 18.
The longest silence of 30 calls was 120 ms, once, and otherwise under one frame. The pause between two restarts then came after a step, where a kill could skip it; it now comes before.

## The lease

A shorter lease in a new leader's file would make two owners, so each renewal states its length and the home logs the longest. `spec/lease.pml` was extended first, from 101,672 states to 2,241,142.
Each of its six new rules is needed. The least obvious is that a renewal is no longer than a length that has only been *proposed*: the operator may lengthen the lease again while the shortening is on its way into the log.

A log of the first release has no length. Taking the file's would be wrong if the file had changed since. Instead no renewal is given until one is logged, which costs a first leader one commit.

In the lab, 4,000 phones with 420 calls went through four storms and three changes of the lease, each beside a killed or paused leader. No call dropped and no frame was lost; the longest silence was 38 ms.
`reshape_s` was 0.1 s, or 3.3 s when it had to wait for a node that was down for 3 s.

## Credentials

A list of revoked keys needs the stolen key, and `baton enrol` may have issued several for one name. A lowest serial for each name covers them all, and certificates of the first release have serial zero.
Relays prove no identity, so refusing handshakes does not stop a revoked node from relaying. Sending it nothing does, for one look at an empty list per datagram.

## What went wrong

- To resume after a kill, the first version started every stopped node before it moved any. A repair on one machine then started the lost site's nodes at their old addresses.
- A phone that still heard a retired plane divided by its number of replicas, zero. A phone now keeps such a plane as it last knew it, and finds it silent.
- A gateway with an old file would have lost a shard with its last moved node. A check of the moved nodes' links passed all the same: they reach the gateway directly, and its answers came back through a sibling.
  Gateways now say which revision they have.
- Revoking a whole ground core said that no ground node answers, since none that is to be revoked is asked. The majority is now checked first.

## Not built

**The number of replicas.** Recovery waits for every peer that the file names, and a pair assumes three. A suspect would have to take its members from the newest log that it hears of, which `spec/recovery.pml` does not model.

**A larger pool, and new ground cores.** A home can log further blocks easily. But phones, serving replicas and gateways each ask their own file whether an address is a phone's, and bill by the answer.
No new address may be given out until all of them agree, and nothing tells the homes which revision a phone has.
