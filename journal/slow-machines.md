# Slow machines (3003, 3004)

**The problem.** At [the peak](where-the-time-goes.md#the-peak) many machines lost 20 to 50% of their time, in pieces too short for any detector of silence. A home's leader on one kept its post. Queues at two of them passed for a thin link, which ended calls.

## Knowing that a machine is slow

| option | verdict |
|---|---|
| Round trips between replicas (reasoned) | A leader cannot tell its own lateness from that of both followers, and followers do not hear each other. Nor can a delay tell a slow machine from a thin link. |
| The kernel's count of steal (reasoned) | It misses a process that is stopped or queued, and the simulation would not have it. |
| How long turns take (reasoned) | That is also the load. A leader would look slow for leading, and an overloaded shard would leave each replica in turn. |
| A thread that only sleeps and wakes (reasoned) | It costs 100 wake-ups a second in an idle node. |
| **How late the packet loop wakes** | Chosen. Only sleeps are counted, so the load is not. |

Each node's reports on the mesh carry the percentage, in one byte, from level 6. Nothing safe rests on it: it picks a leader and a replica, as a delay already does.
It misses pieces of under 2 ms. A loop that never sleeps keeps its last measure, and a nearly idle one reads low. It has not been compared with a hypervisor's own count. In the one pilot since, a single node measured over 12%, no leader moved, and no call was thinned.

## Calls (3003)

The replay is `TestSlowMachinesEndAndRefuseNoCallInAStorm`. Two machines lose 40% in pieces of 5 to 35 ms, and their cards then get 1.8 times what they can pass, as 18 calls join 18. Ten seeds of each:

| slow | before | after |
|---|---|---|
| Two anchor replicas | All ten fail. Seven end 4 to 19 calls, and only 12 to 21 of the 36 are clear. | None is ended or refused, and all are clear. |
| An anchor replica, and another replica of the plane | Four fail. One ends 7 calls. | Likewise |

One slow replica did no harm before either. Each serving replica sends to the anchor replica of its own index, so *any* two slow machines of the six make two ways with queues. That may be why the peak's queues were also on ways to sound replicas.

Three things changed:

- A way with a slow machine at either end gives admission no measure.
- Its overflow is no warning for other ways, which would shed their second legs.
- Frames leave a slow replica if a plainly sounder sibling carries all first legs. That gives the sibling half as much again. So they go only once they wait for 40 ms, or the replica sheds, or it has under two thirds of the sibling's time.

**Two slow replicas of the plane** needed a fourth, since phones are on no mesh. A replica that should be left says so in its beacons, by a value of `Busy` that was unused. Phones keep off it while another is up. If only one is sound, they give it both legs: second legs kept the slow cards full.
With cards at 1.2 times, one seed of ten passed before, and all ten do now. At 1.8 times none of six did, and seven of ten do (3261). In the seed that was traced, frames had all but left the two, and the shard still lost its leases. The likely reason is that beacons and probes alone overflowed those cards.

**What failed.** The first design left at most one replica of a shard, so that two legs remained. With two slow ones the other took all calls and lagged in turn, and only 20 to 29 calls of 60 were clear. Now both are left, and the sound one carries both legs.
The rule of two thirds was left out at first, as needless. Real processes showed otherwise: a stopped process has no queue on its links, since the kernel stamps its datagrams on time.
With 300 calls, two replicas of the target and two of the anchor lost 60% in pieces of 40 to 140 ms. They measured that as 50 to 60.

| one run each | gap's median, ms | p99.9 | UEs stranded |
|---|---|---|---|
| Before | 107 | 128 | 58 |
| Without that rule | 113 | 142 | 76 |
| With it | 21 | 43 | 0 |

**What is left.** In the first half second, a few frames come up to 500 ms late, behind later ones. A link that really is thin is left to the throttle if the machines at its ends are slow.

## Leaders (3004)

A leader hands over to a follower that keeps up, if it has lost twice as much and 12% more for a second. The wait doubles with [the shard's unrest](leader-unrest.md).
If leading is itself what slows a machine, the leadership moves at most ten times in five minutes. Three machines that each lose 30% keep their leader. Leases run on through a hand-over, as they do for a stalled disk.

The replay has one home shard, 20,000 UEs, 400 calls and a window of 4 s, on six processors. The peak's largest shard has five times the UEs, and 120 edges, so the theft here is far greater:

    bench/thief.py --share 0.96 --pause 60-140 --after 10 --match node --only 'ground-1\.0\.0' -- bench/digest.py journal/paths/slow-home.yaml

| one run each | storm, s | UEs stranded |
|---|---|---|
| Before, with 85% stolen | 3.4 | 0 |
| Before | 17.6 | 8,937 |
| With the hand-over | 3.1 | 0 |

## A home that has no sounder follower (3260)

A trace of 12,000 moves, with the hand-over switched off, shows why the tail is so long. The edge asked 52,000 times. The leader's backlog also delayed its followers' answers, so it often had no quorum, and dropped 71% of what it read.
Moves were given up after 5 s, and their secrets came in vain. Their retries then needed 7,100 spares. For 2 s no move finished, though answers kept coming.

| option | outcome |
|---|---|
| **Edges gather requests for 40 ms** | Chosen. 300 idle moves in 1.4 s take 182 datagrams between edge and home, where they took 504. By calculation that spares the peak's largest shard about 20,000 a second, on machines that pass 55,000. It cures no backlog. |
| [A window of requests for each home](paths/a-window-of-secrets.patch), newest first | In a model of a home that answers at a fixed rate it finishes in 12.3 s, where 18,000 of 30,000 moves never did. With real processes it wasted next to nothing, and was no quicker: 16.7 s (25.7 under a profiler) against 17.6, and 17.4 and 13.5 against 14.3 and 9.2. A slow home's latency is mostly its other work, and small batches cost it more. |
| The home logs requests without a quorum | One run, and the worst: the log fell so far behind that all 240 calls dropped. That check is what sheds the load. |
| Answer before the write (reasoned) | A new leader could give the same secret again, and two edges would [seal under one key](edge-keys.md). The writes are few, at 25 a second, and the move would still wait for the leader. |
| Fetch secrets when the move is announced (reasoned) | Only this takes the home out of the window. But the target would hold a key for minutes, through which the UE's epoch and edge can change, and each such change costs a spare. It needs a new model, and is not built. |

The runs of the second and third rows shared their processors with other work, and some had elections.

## An edge's active member

A planned switch to a sound mirror would not help. A turn's output waits for the mirror, so the slow machine would still delay every packet. With 300 calls, and 35% of one member's time taken in pieces of 20 to 60 ms:

| robbed, one run each | gap's median, ms | p99.9 | frames lost |
|---|---|---|---|
| Neither | 19 | 44 | 0 |
| The active one, whose mirror then soon took over | 44 | 92 | 685 |
| The mirror | 49 | 77 | 0 |

The sound member would have to go on alone, which gives up the takeover for as long as the other is slow. And at the peak both members share their pod's machine. So it is not built.

## The nodes' processor time

Batches of grants and secrets cannot halve it. In a profile of `standard-storm` the nodes took 85 s, of which the control loops took 15, and the packet loops 59. System calls were 20 s of the whole.
