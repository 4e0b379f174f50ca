# Bugs 940, 944 and 945: checks that are missing

All are open. **Found by** models that tested from outside.

| bug | gap |
|---|---|
| 940 | The lab cannot play an edge past its capacity. With 6,250 calls of standard UEs it waits for 551 to come up. |
| 944 | The audit has no allowances, bundles, webhooks, emergency service, roaming, histories or admission. |
| 945 | The test gNB and UE share the product's libraries. They now refuse, repeat and lose messages only where a fix's test needed that. |

## Checks that were loosened before 0.6.0

These are as strict as before again: [the audit's](bug-941-audit-rules-that-could-not-fail.md), the upgrade's overlap of 1 s, the budget's 105%, the lab's count of a talker's pauses, the wait for Overload Stop, and a barred UE's address in the simulation.

These are not:

- The lab's UEs dial 300 µs apart, its other handovers spread over 90% of a window, and a tunnel outlasts its release by 60 ms.
- The lab starts a reshape's nodes in turn, and imports from 4 hosts.
- The test of restarts allows a resumption.
- No test has a call whose target shard is removed unheard, and none fills both of an edge's queues.
- The simulation lets an edge use any radio, and lets a packet at a left gNB be billed or not.
- A busy node is allowed 230 MB more, and not 70.
- No broken safeguard shows `single_owner` or `stale_rejected` failing for standard UEs.
