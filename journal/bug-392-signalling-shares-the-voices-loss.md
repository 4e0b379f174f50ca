# Bug 392: on a thin link, bars took 15 s and half the phones were stranded

**Found by** the lab. Three planes' 9,000 calls moved to a fourth that had 1,000, and whose links carried 110 Mbit/s. One leg of them all takes 360.

**How it showed.** Handovers stopped at 4,396 for eight seconds. 4,548 phones were stranded, and `revocation` broke in 34 of 90 cases, by 15 s.

**Cause.** Messages slow down for a queue and for loss, and frames of leg 0 never did. So the link's queue stayed full, it lost two thirds of everything, and the messages' window sank to its floor.
Marks do not help: a link need not honour them.

**Fix.** The sender keeps its frames under the rate that the route delivers, by shedding whole calls by rank (`mesh/throttle.go`, `overflow.go`). The queue empties, and messages have the rest of the link.

| that scenario, one run each | stranded | slowest bar | longest outage | calls not dropped | calls clear |
|---|---|---|---|---|---|
| Before | 4,548 | 15,047 ms | 16,897 ms | 808 | Not counted |
| The first throttle | 0 | 102 ms | 146 ms | 1,947 | Not counted |
| As it is now | 0 | 114 ms | | 2,128 | 1,083 |

## Options

| option | verdict |
|---|---|
| A second socket or mark for signalling | The queue is the link's, and both would share it. |
| A larger window and more repeats for `Urgent` alone | It bears a slight overflow, and is kept for that: `Urgent` may add an eighth to the frames. At 75% loss a message in order still needs ten rounds of 250 ms. |
| The receiver counts gaps in the calls' numbers, and raises its level | An earlier trial stranded nobody and kept 2,636 calls under 5% loss. But it cannot tell random loss from overload. |
| The sender limits its bytes, on the evidence of a queue | Chosen. It needs nothing new from the peer, and its limit is a measure of the link that admission can use. |

## What the trials taught

These are on the mesh's simulated network, where three replicas share one link with room for 200 or 300 calls. Results vary much with the seed, so later rows were judged on six.

| trial | result |
|---|---|
| Each sender cuts when its own calls have lost 200 ms | Calls are periodic, so one sender lost 90% and its siblings nothing. It cut itself to 4 calls while they filled the room. Messages waited up to 5 s. |
| Only a queue that came by degrees counts | At four times the room, the queue fills between two reports. So heavy loss behind any queue counts too. |
| All cut when the queue has been level for 300 ms | Messages took 65 ms, and about 200 of 300 calls stayed whole once the peer was told the level: 60 to 170 without that. But a link that is 2% short then drops an eighth of its calls, where it had dropped none. Three older tests of slight overload failed. **This is the better rule once calls are admitted by budget.** |
| Cut only at 60% loss | Those tests passed, and messages waited up to 3.8 s. |
| A flood must be confirmed by most replicas | A replica that flees from one full route to the next never joined. Messages waited up to 4.6 s. |
| A flood is 40%, any replica's word of one counts, and a slighter overflow may last 4 s | Chosen. In 36 runs at 1.3 to 4 times the room, the longest wait was 2.2 s at first and 1.1 s later, and usually about 90 ms. The median run kept about 105 calls of 200 whole; the worst kept 2. |
| A queue past 150 ms is a flood | First legs that just filled two anchor replicas, with no loss, dropped 12 calls of 60. It is now 300 ms. |
| The throttle exists only while the gate is shut | With leg 1 on a clean detour the gate opened, and data then cost the primary a third of its datagrams for 2 s. |
| Data is cut by a sixteenth, like voice | Siblings with no data saw the queue stand, and cut their calls. Data is now halved. |

**Guessed wrong:** that a queue's length could be trusted to say whose fault it is. It took five designs to get three senders to yield together.

## What is left

- Nothing prefers the calls that were there first, and nobody tells a shed call's phone. Admission should grant a move only while `overflow.bytesPerS` of the target's links has room, and leave the throttle as the fallback.
- A policer, and a queue under 15 ms that loses under 60%, are not throttled. Messages took 0.9 s at twice a policer's rate, and 2.2 s at four times.
- A delay that rises by degrees and stays, together with over 10% of random loss, looks like a thin link. Calls are then shed for about 2 s, until six cuts have cured nothing.
- The radio has no reports, so nothing throttles it.

**Tests.** `TestALinkThatIsTooThinForItsCallsKeepsRoomForMessages`, `TestAFloodedLinkKeepsManyOfTheCallsThatFitWhole`, `TestDataThatOverfillsALinkCostsNoCall`, `TestOnlyAQueueThatOverflowsIsThrottled` and `TestAThrottleThatCuresNothingEnds`.
