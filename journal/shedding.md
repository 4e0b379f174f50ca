# Shedding late packets

Replaced by [overload.md](overload.md).

**Problem.** A node that was short of processor time worked through its queue in order. Heartbeats then waited behind voice, leaders changed and leases lapsed, which made
more work. It also passed on packets that were hundreds of milliseconds old, after a later owner's. So overload broke promises, and not only calls.

| option | verdict |
|---|---|
| A second socket for signalling | Not built. It doubles the wake-ups, and old packets would still be passed on. |
| Limit the queue's length | Not built. The right length depends on how much of a processor the node is getting. |
| Drop by age, from the kernel's time of arrival | Chosen (b0b259f): data after 70 ms, voice after 100 ms, signalling never. |

100 ms at each of two nodes stays inside the 250 ms that the checkers allow an old epoch's packet. A dropped packet is not metered.

`tidewater` on a 32-core machine that is too slow for it (EPYC Milan), three runs each, in turn:

| | promises broken | phones stranded | calls dropped, of 30,000 | node CPU, s | node memory, GB |
|---|---|---|---|---|---|
| 0.1.0 | `stale_rejected`, `atomic_handover`, `revocation` | 600,000 to 900,000 | about all | 790–813 | 55–62 |
| ce6faa4, which has the other speed work too | none | 0 | 29,710; 21,734; 25,770 | 722–753 | 34 |

Shedding does not save the calls there: the simulated phones themselves run 1 to 2 s late. The audit's `overload` schedule checks the promises while packets are shed.

**Not covered.** A node cannot see time that a packet spent in the network. See [many-machines.md](many-machines.md).
