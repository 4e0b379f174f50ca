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
It misses pieces of under 2 ms. A loop that never sleeps keeps its last measure, and a nearly idle one reads low.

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
- Frames leave a slow replica once they wait there for 40 ms or it sheds, if a plainly sounder sibling carries all first legs.

**What failed.** The first design left at most one replica of a shard, so that two legs remained. With two slow ones the other took all calls and lagged in turn, and only 20 to 29 calls of 60 were clear. Now both are left, and the sound one carries both legs.
Leaving by the percentage alone was not kept: it gives the siblings half as much again, for a replica whose frames may be in time.

**What is left.** In the first half second, a few frames come up to 500 ms late, behind later ones. A link that really is thin is left to the throttle if the machines at its ends are slow.
