# Proving a limit before ending calls for it

**Problem.** [Admission](admission.md) ended a fifth of a link's calls after 120 ms of a 40 ms queue at two replicas. Real hosts stall for 100 to 300 ms.
In the simulation, links that were short for 300 or 600 ms had 17 to 21 of 120 calls ended. Yet on a link that really is thin, a storm adds 60% of its rate each second, and a 100 ms queue overflows 300 ms after it shows.
Only time tells the two apart, and the thin link has none.

| option | verdict |
|---|---|
| Wait longer, and do nothing meanwhile | The queue overflows. Calls are periodic, so the same few lose every frame. With links short for 600 ms, calls dropped under 6 seeds of 10. |
| Tell them apart by the shape of the queue (reasoned) | A busy host's queue also builds by degrees. |
| Carry ballast ahead of the calls (reasoned) | Every storm would pay for it. |
| First do only what can be undone | Chosen. Moves wait at their source, and the newest calls are thinned to a fifth of their frames. Calls end after 800 ms. None was refused or ended under 10 seeds, but in the worst case the overflow itself still dropped some under 5. |

## What the link of `thin-target.yaml` carries

A call's first leg is 36 kbit/s of frames, and 39 with its datagrams. So 110 Mbit/s hold 2,820 calls. In the storm, tickets add about 15% to a call's first second, and messages take 1 to 4%.
Others' detours and second legs take up to 24 of a replica's 37 Mbit/s for a few hundred milliseconds. Replicas measure room for about 2,650, and keep 2,400. Of those, a call is not clear if it was thinned for 260 ms, or was a victim of an overflow.

Each row adds to the one before. The simulation has 24 settled calls, and room for about 96.

| change | simulation: seeds with every settled call clear | lab: settled clear; all clear |
|---|---|---|
| Thinning, by the share that passes | 0 of 1 | 914; 1,487. 1,000; 1,835 |
| By the bytes that pass. A share is of the load 300 ms earlier, so each step of thinning lowered the estimate again. | 2 of 2 | 932; 1,837 |
| Old calls only for a queue that loses; `Bulk` keeps to an eighth | 5 of 10 | 1,000; 1,890. 968; 2,235. 975; 1,969 |
| Reservations slow down at a queue of a few milliseconds; a source waits 150 ms for the answer, not 80 | 10 of 10 | 1,000; 2,489. 1,000; 2,450 |
| The same, with only the uplink's faint queues | 5 of 6 | |

The last two lab figures are of runs whose phones were at most 36 ms late. With 47, 81 and 223 ms, like builds gave 988; 1,903, then 995; 2,154, and 697; 1,476. One with 639 ms was lost.
On a shared machine they gave 998; 2,274, then 1,000; 2,284, and 680; 1,175. Two of nearly the final rules, 528 and 117 ms late, gave 138; 171 and 231; 364. So the scenario passes only on a calm machine.

The last was traced, and shows two faults that are **not mended:**

- After a passing queue, the deferred calls all came back together: 1,500 a second at one replica, where the storm brings 550. They had overfilled the link before their load showed. Reservations need a pace after any deferral.
- That queue rose in steps, so the mesh did not count it as built by degrees. It reported none while 95 ms stood and a tenth was lost.

**Tried and dropped.** Regaining 10% a second after a first cut overflowed the link again, and cost older calls. Keeping a third of a very thin link for messages left emergency calls unclear under 7 seeds of 8.
The cause was a burst of usage records, and pacing those made them clear under 10 of 10. Reporting faint queues to every peer [upset two mesh tests](lucky-seeds.md#two-mesh-tests-behind-a-queue-of-10-ms).

**Guessed wrong:** that deferring a move costs nothing. In `sick-anchor.yaml` one node's queue deferred a third of the calls, and the gap's p99.9 was 125 ms.
The anchor marked frames as copied while it withheld them, so a phone could leave before copies flowed again. It no longer does, and a queue that lasts at one node defers nothing. Two runs then passed, with 50 ms.

## The processor

A shard with a budget of about 17 has 9 calls, and is handed 39, in the simulation:

| rules | seeds that lost a settled call |
|---|---|
| Before | 3 of 6 |
| A proved budget lasts, and each replica takes back its own excess | 7 of 12 |
| Data and second legs stay shed while refused calls are handed over | 2 of 12 |
| No replica takes over its share | 1 of 12 |
| The source waits 150 ms for the answer | 0 of 12 |

The governor lets second legs back until a queue stands, so without the floor a shard at 60% of its limit has no slack at all.

Handed 63, it kept 6 to 8 of its own. Ending the newest calls in place of shedding by lot kept 9, 9, 9 and 7. Handed 171, it kept none before that change, since every phone there has its own beacons.

In the lab, three nodes on one processor had 1,000 calls and were handed 12,000. Without that change all 1,000 dropped in three runs. With it, one run of three kept all, and had 2,387 clear on a budget of 2,200; two kept none.
They fail about 4 s after the window opens, when the calls that were kept back are handed over all the same. That work takes over half of each node. **Handovers themselves need a pace,** and have none.

**Refusing calls that fit.** A budget allows for a dead node, and is measured while a storm takes a quarter to a half of the time. On a busy machine `full-footprint.yaml` so got budgets of 4,200 to 6,400 for 8,250 calls, and dropped 4,112 and 15,512.
A budget is now proved only if the calls that want a place would not fit with every node alive. That scenario has not been played since.

## Callers who pause

A phone and its replica counted a call as over 100 ms after a frame, and a pausing caller sends every 160 ms. Such a call moved with no copies. Each frame also drew its turn to move again, so a storm took 2.5 s and not 5.4. Both now count 200 ms.

`disaster.yaml` dropped 3,209, 4,167 and 14 calls without that, and 0, 8 and 22,351 with it, the last on a disturbed machine. Six later runs dropped 0, 14, 51, 361, 3,396 and 23,998, most of them refused while other scenarios shared the machine.
The gap's p99.9 was never under 120 ms, where 50 is the bound. Its serving loops are about 90% busy before the storm, so second legs are being shed when the node dies. Only a cheaper loop can mend that.
