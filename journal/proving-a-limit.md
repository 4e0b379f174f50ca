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

The last was traced, and shows two faults. **Neither is mended,** but the first has [a patch](#a-third-round):

- After a passing queue, the deferred calls all came back together: 1,500 a second at one replica, where the storm brings 550. They had overfilled the link before their load showed. Reservations need a pace after any deferral.
- That queue rose in steps, so the mesh did not count it as built by degrees. It reported none while 95 ms stood and a tenth was lost.

**Tried and dropped.** Regaining 10% a second after a first cut overflowed the link again, and cost older calls. Keeping a third of a very thin link for messages left emergency calls unclear under 7 seeds of 8.
The cause was a burst of usage records, and pacing those made them clear under 10 of 10. Reporting faint queues to every peer [upset two mesh tests](lucky-seeds.md#two-mesh-tests-behind-a-queue-of-10-ms).

**Guessed wrong:** that deferring a move costs nothing. In `sick-anchor.yaml` one node's queue deferred a third of the calls, and the gap's p99.9 was 125 ms.
The anchor marked frames as copied while it withheld them, so a phone could leave before copies flowed again. It no longer does, and a queue that lasts at one node defers nothing. Two runs then passed, with 50 ms.

### A third round

On a calm machine the scenario still failed, so stalls were not the cause. The flight records of the calm runs showed two queues:

| from | calls on the link | cause | thinned |
|---|---|---|---|
| 0.5 s into the storm | About 1,800 | Second legs, its own and others', fill it before the gates shut | 200 to 700, for about 300 ms |
| 1.5 s | 3,000 to 3,500 | The calls that the first queue deferred all ask again within 250 ms | 550 to 1,100, which are then ended |

The second overflowed the link, and so hurt settled calls. The first cost its calls just over 1% of their frames, and they then kept their places while whole calls were ended.

| each adds to the one before | calls clear, of the 2,000 needed; every run on a calm machine | settled calls clear |
|---|---|---|
| Before | 2,245; 1,872; 1,763; 2,416; 2,450; 1,566; 2,363; 1,895 | 990, 996 and 945 in three; otherwise all |
| A reservation that has been deferred keeps to the cautious pace | 1,982; 2,155; 2,004 | All |
| A queue thins first the young calls that an earlier one thinned | 2,199; 2,391 | All |
| But only in the place of other young calls. The best. | 2,396; 2,412; 2,383; 2,291; 2,237 | All |

The last row is of five new seeds on 32 processors, in turn with the last five of the first. The third row dropped calls in two simulated deaths behind thin links, under 8 seeds of 10: a call that was thinned once could be thinned again for ever, and so be ended.
Ending the thinning as soon as one measure showed a tenth to spare gave 2,423 and 2,288, which is within the noise, and was dropped. The second row's build was also played three times on ten processors that other work had overloaded, with the phones 290 to 540 ms late. It kept 658, 1 and 111 calls clear.

**The last row is only [a patch](paths/pace-deferred-calls.patch).** With it and [the log's fix](bug-810-log-lags-behind-a-busy-loop.md), `TestAStormOntoThinLinksHurtsNoSettledCall` kept 23 of its 24 settled calls clear. The rest of the simulation passed.
The third row had passed that test under 8 seeds of 8. The pace of deferred reservations has [since been applied](thinning-as-a-trial.md). The order of thinning has not.

**A stated rate is left as it was,** and its simulated storm on 2 Mbit/s still misses under some seeds. About 1.1 s into the storm, something overflows that link, with the budget's calls taking three quarters of it. A first burst of messages was the guess. It was [second legs](bug-1041-second-legs-overfill-thin-links.md).

| `TestAStatedRateKeepsItsBudgetClearInAStorm/bytes` | seeds that pass |
|---|---|
| Before | 6 of 8 |
| Deferred calls paced there too | 0 of 4 |
| And a free place kept for reservations, ahead of redials | 3 of 8 |
| And no young call thinned at once | 4 of 6, but the other two lost a settled call |

A slow pace for *all* reservations after a queue was reasoned out and not built. Sources give up their calls after 1.5 s, so the link would meet that flood before its limit was proved.
Nor was a mechanism deleted. Without thinning the link overflows, and without deferral the second queue is the whole storm.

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
A budget is now proved only if the calls that want a place would not fit with every node alive. It [still fails](pumping-the-socket.md#three-shards-need-a-larger-machine), for want of processors.

## Callers who pause

A phone and its replica counted a call as over 100 ms after a frame, and a pausing caller sends every 160 ms. Such a call moved with no copies. Each frame also drew its turn to move again, so a storm took 2.5 s and not 5.4. Both now count 200 ms.

`disaster.yaml` dropped 3,209, 4,167 and 14 calls without that, and 0, 8 and 22,351 with it, the last on a disturbed machine. Six later runs dropped 0, 14, 51, 361, 3,396 and 23,998, most of them refused while other scenarios shared the machine.
The gap's p99.9 was never under 120 ms, where 50 is the bound. Its serving loops are about 90% busy before the storm, so second legs are being shed when the node dies. Only [a cheaper loop](pumping-the-socket.md) can mend that.
