# Bugs 940, 944 and 945: checks that are missing

944 and 945 are open. **Found by** models that tested from outside.

| bug | gap |
|---|---|
| 940 | The lab could not play an edge past its capacity. With 6,250 calls of standard UEs it waited for 551 to come up. An edge on a sixth of a processor let its last calls in so slowly that the lab gave up after 260 s. It now starts its clock after 30 s. |
| 944 | The audit has no allowances, bundles, webhooks, emergency service, roaming, histories or admission. |
| 945 | The test gNB and UE share the product's libraries. They now refuse, repeat and lose messages only where a fix's test needed that. |

## Checks that were loosened before 0.6.0

These are as strict as before again: [the audit's](bug-941-audit-rules-that-could-not-fail.md), the upgrade's overlap of 1 s, the budget's 105%, the lab's count of a talker's pauses, the wait for Overload Stop, and a barred UE's address in the simulation.

| the old rule or workload | now | result |
|---|---|---|
| The lab's UEs dial at once, and all are handed over in 30% of a window. | The default. `standard-storm` keeps the eased one, by `paced`, since its figures were measured so. | The lab's tests pass. |
| A reshape's nodes start at once. | The default. The four shipped scenarios that reshape are `paced`, as `baton apply` is. | The lab's tests pass. |
| A tunnel closes at its release. | So in the lab and the simulation, which give a gNB its packets before later N2 messages. The audit and the operator's tests read two sockets in no order, and keep the 60 ms. | Passes, since [bug 1317](bug-1317-the-lab-dropped-a-timely-packet.md) |
| A restart ends no move in a resumption. | Demanded, and expected to fail now and then | [Bug 1311](bug-1311-a-restart-misses-a-move.md) |
| A call's target shard is removed unheard. | Played, and expected to fail | [Bug 1310](bug-1310-a-removed-shard-unheard.md) |
| Both of an edge's queues fill. | Played | [Bug 1313](bug-1313-full-queues-hold-handovers.md), fixed |
| A simulated edge uses only its own core's radio. | Or that of a core where one of its UEs has been due. The old rule forbade the refuge, which is promised. | Passes |
| A busy node takes 70 MB more. | Measured by a test, which is expected to fail | [Bug 1312](bug-1312-a-busy-nodes-garbage.md) |
| A broken safeguard fails `stale_rejected` for standard UEs. | The old owner's links are slowed by 600 ms. At 150 ms and 900 ms the flaw did not show, and at 400 ms hardly. | 20 runs of 20 fail with the flaw, and none without. |

These are left:

- The simulation lets a packet for a gNB that its UE has left be billed or not. That excuses [bug 1161](bug-1161-loss-behind-a-living-gnb.md).
- No broken safeguard shows `single_owner` failing for standard UEs in the lab. A UE hears one gNB, so a second owner's packets do not reach it: replays, delays and a move back all held. Two of the simulation's flaws do fail it for them.
- The lab imports from 4 hosts. More need separate machines.
