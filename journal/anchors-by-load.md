# Choosing anchors by load

**Problem.** All phones that attached at one shard got one anchor, picked by the plane's number. That filled datagrams, but a few busy planes could meet on one
anchor shard, and most of the stalls of an uneven run on 257 machines were at one.

A session's address names its anchor, so the choice is made at attach and for good. Its calls come later. So no rule can go by calls: it can level sessions,
and mix planes so that their shares of calls average out. Mixing thins the datagrams.

The figures are the busiest anchor shard's calls over the mean. They come from the home's own code, with each session weighted by its plane's share of calls.

| 40 planes | by plane (765f78d) | sessions levelled | levelled, and each plane dealt to up to four (chosen) |
|---|---|---|---|
| `tidewater-uneven`, 12 shards | 1.50 | 1.35 | 1.16 |
| Every sixth has 30% in calls and the rest 4%, 6 shards | 3.68 | 1.33 | 1.10 |
| One has 100% in calls and the rest 3%, 12 shards | 6.03 | 5.12 | **2.23** |
| Ten even planes, 6 shards | 1.20 | 1.06 | 1.06 |

The middle column is the chosen code with `mostAnchors = 1`. The third row misses the goal of 1.25. Only dealing every plane to every anchor would meet it, and then
a plane sends twelve datagrams where it sent one. That anchor has 10,000 calls while the plane's own shard has 25,000, so it is not the first limit.

- **Each home levels its own sessions,** to 1.05 times its mean. The sums are then level, with no word between homes.
- **A plane's anchors start at a multiple of the golden ratio.** Its number modulo the anchors puts every sixth plane on one.
- **The leader chooses, and logs the choice** in a new kind of entry. A rule in the state machine would have to be kept for ever, to replay old logs. The old rule stays only for entries
  without a choice. The leader counts its choices until they are applied, since a rush has thousands of attaches on their way.
- **A phone that attaches on the ground stays at its own shard.** Levelling those would add a link to every packet.

**The price.** A lone plane now keeps two anchors busy where it kept one: `one-storm` has 11.8 frames a datagram, from 12.9.
In ten of Tidewater's planes, one run each, the nodes took 373 s of processor time, against 338 s with `mostAnchors = 1`. The 1.25 was put before that tenth.

## One anchor after all

The price above was measured on loopback, where a further datagram is cheap. On 68 separate machines, at a quarter of the peak, dealing a plane to four anchors took the gap from 28 to 86 ms.
A storm pays for turns times peers, and four anchors are twelve peers. So the goal of 1.25 was withdrawn (2558c36).

A plane's shard now has one anchor, until that has 60,000 sessions: two full footprints fit, and with one in ten in a call it has room for a dead node. Past that the next with room is used, and the old levelling remains
for anchors that are all past it. A home does not know an anchor's whole load, so it fills the share that it has of the anchor's pool.

| not chosen | why |
|---|---|
| An equal share for each home | A home with 40% of the subscribers would overflow at a fraction of the capacity. |
| The anchor tells the homes its load | Exact, but a new message for a choice that is only a guess at later calls |
| The plane's number, modulo the anchors | Level for planes that are all alike, but with phones under every second plane, half the anchors are idle. |

**What it gives up.** A plane with 100% of its phones in calls puts them all on one anchor for each of its shards. Sessions are counted, and calls are not.
