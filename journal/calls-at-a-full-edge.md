# Keeping calls at a full edge

**Problem.** `edge-deaths` dropped 1,838 of 2,625 calls on a quiet machine. A call is dropped by 300 ms of silence, and outlives the loss of most of its frames. So each change here spends frames to end a silence.

## A takeover (2573)

With 25,000 UEs, a successor's first frames leave after about 150 ms: 55 to notice, 20 to index, and 60 to 80 to restore the calls. That leaves time. The calls were dropped by what followed.

| what the trace showed | change |
|---|---|
| The successor carried its backlog for seconds. A call between two of its UEs waited in that twice. | For 500 ms it drops what has waited 20 ms. |
| Each call's first frame cost ten times as much as the rest, and 5 ms a turn never got past those. | Meanwhile a socket gets 30 ms a turn. With 25,000 UEs, on the processors below, that took 1,587 drops to none. |
| In its first turn no call was senior, since all began at the time of the surge. | A call from that very time is senior. |
| Once packets were stale, the same calls lost every frame. | Each call has a frame in 100 ms, however stale. |
| Every restored call asked its core at once. That cost as much as 50 ms of voice. | They ask over 200 ms. Most need not, since their downlink answers for them. |
| A loss of a tenth for 3 s ended half of the calls (1511). | A loss under 30% ends none for 10 s. A new budget is 90% of what was carried. |

| 16,000 UEs, three takeovers, four shared processors; one run each | dropped | longest silence | frames lost |
|---|---|---|---|
| Before | 74 | 382 ms | 18,000 |
| After | 0 | 244 ms | 44,000 |

| option | why not |
|---|---|
| Keep restored calls ready in the mirror | It would do the active member's decoding in every turn, and the gate waits for it. |
| Restore faster | The profile is flat, at 23 µs a call. The largest part, a new checkpoint, is 18%. |

## A frame under the old epoch (2575)

`edge-deaths` broke `single_owner` and `stale_rejected` for one UE. Six storms of 6,000 UEs, with a takeover in each, broke them 26 times. A source was taken over just after Handover Command. The target went on by itself 100 ms later. The source's successor read its core's socket before its gNB's word, and delivered a frame under the old epoch, which that gNB forwarded.

A successor now holds such a UE's downlink until it has fresh uplink, or for 500 ms. To freeze the UE at once would silence a conditional handover for seconds. A source that only stalls, with no takeover, is not covered.

## A member that loses its core (2426)

It was noticed after 700 ms, since witnesses were asked every 200. The active member now asks every 20 ms, and tells its mirror after 45 with no answer. Both then ask every 5 ms. The mirror takes over only if it is answered, and the other still is not 15 ms later. So a core that stalls for both causes no takeover.

## Four times the calls (2574)

`starved-edge.yaml` with a leader's death left UEs unserved for over 5 s. The target's core socket was 4 s behind, with the answers to its handovers in it.

| cause | change |
|---|---|
| Phones repeated their requests while the answers waited in the socket, and drew more. | Each patience grows by the socket's own wait. |
| Signalling got its share, and used it to begin more handovers. | A socket that is 160 ms behind gets 30 ms a turn. Requests for handovers wait in a queue of their own. |
| A refused call's gateway tried again after 2 s, and sent until the edge had read that far. | The edge renews the refusal while the uplink comes, read or not. |
| With every packet stale, no voice was counted, so no budget formed. | A loss of 90% counts whatever the packets are. |

**Wrong guess.** We first made every request wait behind all other messages. Its source is told that it has arrived, so sources no longer held back, and a slow target refused two thirds of an idle crowd. Requests now wait apart only once packets are late.

## What is not shown

`edge-deaths` was run twice at full size on a quiet machine, after the first changes above. It dropped 2,553 and 1,098 calls. The longer visit, 2575 and the edge's lanes came later. With the visit and the lanes, 12,000 UEs dropped none and the longest silence was 259 ms. The later runs at full size were these (2576):

| commit | machine | seeds | calls dropped | longest silence, ms |
|---|---|---|---|---|
| 0db2a7e5 | Quiet | 9901, 9902 | 0, 0; both passed | Within 250 |
| 546f4464 | A slower host, which withheld 238, 18 and 4 processor-seconds | 10201 to 10203 | 2,525, 80, 56 | 6,514, 375, 336 |
| 496caf99 | The same, which withheld 327, 33 and 93 | 10211 to 10213 | 2,510, 12, 77 | 9,124, 314, 372 |
| 6684ea71 | Quiet | 10203, 10204 | 0, 0; the second passed | 257, 219 |

On the slower host edges took 159 to 175 processor-seconds, against 128, and the lab sent 25 to 67 ms late, against 4. Seed 10201 also billed 88 bytes that were not delivered. A mirror that has stalled waits 100 ms longer (2792), which may be part of those drops; 0db2a7e5 was not run there.

A first turn with only uplink should save a call between two UEs about 30 ms. It was written, and left out because its one run was too noisy to judge.

The overload proof fails (792). Four seeds each dropped all 200 established calls. The edge's core socket stayed about a second behind, since the anchors send a call's voice before the target has refused it. To refuse the call in the preparation is the next thing to try.

Four starved audits lost no UE's session, where three before the fix of 2525 broke that rule 1, 18 and 76 times. They showed 2577. Two of them shared their two processors.

## The order of work at level 6

One loop drives an edge's lanes. It turns every millisecond, or every 2 ms while it has 200 calls and no handover. Another thread makes a busy loop's system calls. Work is taken in this order:

1. What keeps a promise, in every turn: bars, and the timers, pages and questions that they need, and the Echo Requests that prove bills. Each has a queue of its own.
2. Packets, for 5 ms at each socket, or 30 once they wait 160 ms; the ends of handovers, and UEs that ask for emergency services.
3. Other handovers' messages, and idle moves. However full the loop is, these get an eighth of it, half once the oldest has waited 1 s, and at most three quarters. While packets wait 100 ms, a request for a new handover waits up to a second, and then behind the rest. It is refused after 2.5 s.
4. Other UEs that wake, and then pages. A page's packet is kept meanwhile, and moves with its UE.

| the loop | the edge |
|---|---|
| Spends 70% on packets, or 35% while signalling has been behind for 200 ms | Keeps each call to one replica of its core. A replica's failure is then heard, for up to about 200 ms. |
| That, and packets have waited 80 ms, or 20 just after a takeover | Drops those, unbilled, but for a frame of each call in 100 ms. Those of calls from before the surge may wait twice as long, or four times while they send under a quarter of the uplink. |
| That for 800 ms, and most are voice. For 3 s if its calls are of one age, and 10 s if it loses under 30%. | Ends its newest calls, down to 90% of what it carried, and refuses those that begin or arrive. It ends the older calls only if they are losing packets too. Each tries again about 2 s later. Emergency calls are exempt. |

A refused call's uplink is dropped at the edge, and its downlink at its gateway. Its UE keeps its session and its data. `edge_calls_refused` and `edge_pages_queued` count what had to wait.
Once 32,768 first messages wait, further ones are dropped, but for emergencies and barred UEs' answers, and their UEs ask again. `edge_openings_dropped` counts those.
