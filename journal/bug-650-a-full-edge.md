# 650: a storm filled an edge's loop, and every call dropped

At ffef11f, `standard-storm` dropped all 2,625 calls in three seeds of five, on a quiet machine. The report said that edges had "stalled in the middle of a turn" for 0.15 to 5.5 s.

Two machines appear below. The *Xeon* is 18 processors of a virtual Emerald Rapids whose other 14 were full. The *EPYC* is a virtual machine of 32 processors at 2.45 GHz, with 512 kB of L2 each, that ran nothing else.
Both share their hosts, and the same work took from 1 to 1.7 times the processor time from one run to the next. So single runs show causes, and no more.

## There was no stall

We guessed at page faults under writeback, a lock, a blocking send, the collector's assists, or something quadratic. `perf record -g` over a whole run showed no gap of 40 ms in any busy loop's samples.
The longest turn at the edge that the report blamed was 88 ms. The report had joined hundreds of turns of 20 to 25 ms, and now says how many it has joined. The loop was simply 98% busy:

| share of the loop, Xeon | |
|---|---|
| Voice, in all | 80% |
| of that, writing the books after each frame | 19% |
| fetching each call's state ahead | 15% |
| the cipher | 9% |
| system calls, and the lab's links | 9% |
| Idle moves, handovers, or the 25,000 pages with which the lab proves a move | all that was left |

Only N2 had a bound in a turn. Other edges' messages had none, and shared the socket's bound with the downlink. So voice queued, the mesh gave its peers up, and the repeats that followed finished it.

That one shard anchors all 2,500 calls is meant (`home/placement.go`), and its nodes were at most 60% busy.

## What was tried, in order

Each row is one run of seed 33 on the Xeon, on top of those above.

| change | by itself | calls dropped | gap p99.9, ms |
|---|---|---|---|
| None | | 2,086 | 1,812 |
| Books in whole words, written after each datagram; on 10 processors | 19% → 11% | 2,625 | 889 |
| A turn drains its packets, and then does a bounded piece of signalling. Other edges' messages queue, and their idle moves wait. | The storm took 15.7 s | 0 | 129 |
| Fetching ahead what the profile showed was missed; kept voice delivered at the commit | The median gap, 41 → 36 ms | 0 | 104 |
| Books in a ring; a checkpoint coded once | The slate's page misses, about 5%, are gone | 0 | 112 |
| Heap and slate mapped further ahead; the vector cipher | Page faults had taken up to 16% for 200 ms, at each collection | 0 | 114 |
| Handovers pass the UEs that are waking | They had waited 1.5 s behind the pages' answers, and then come 3,400 in a second | 0 | 69 |
| A call is told to go just after a frame | In `TestStorms`, the uplink's worst silence is within 36 ms, from 40 | 0 | 54 |

The order of work mattered far more than its cost. All the savings took voice only from 80% to about 65%: with one miss gone, the next shows. A frame up and down touches some 36 objects, and the profile is now flat.

**Why the command waits for a frame.** With only 1,000 UEs the worst gap was still 55 ms. A frame that is on the air when its UE is frozen has to follow the last state to the target, and a call between two UEs then hears all of that detour.
Just after a frame, the first one to be held up is 20 ms later. Downlink to the ground past a cut feeder still waits for the whole detour, 42 ms or more. Only a second owner could shorten that.

## When the loop is full all the same

| design | result |
|---|---|
| Second legs to the core given up at 75%, and nothing else | Xeon, 4,625 calls: 10 dropped, while they were being dialled, and none stranded |
| That, a piece of signalling in every turn, more for a pressed loop, and stale packets dropped | EPYC, five seeds: no call dropped, but up to 3% of the frames were, and the p99.9 was 98 to 161 ms. One seed stranded 205 UEs. |
| Signalling waits while packets are behind, but for an eighth of the time | EPYC: 60, 70 and 50 ms, and a dozen frames lost. Its host was calmer too. |
| The same, when the Xeon ran at 0.6 of its speed | One run kept its calls and stranded 7,151 UEs. Two collapsed. |
| A quarter, once signalling has been behind for 2 s | Chosen, on thin evidence. At two thirds of the Xeon's speed: 0 and 3 calls dropped, and 0 and 7,362 UEs stranded. See [earlier figures](earlier-figures.md#an-edge-without-mirror-or-lanes). |

**It still collapses.** With 7,625 calls, or on a host that is short of processors, every call drops and thousands of sessions are lost.
Dropping the downlink unread works only up to a point: in that run the core stopped sending to phones that acknowledged too little, for up to 20 s.
The cure is to refuse calls at the edge, by the budget that a core has, and it is not built.

## Not built

| idea | why not |
|---|---|
| Several loops that split the UEs | An edge learns whose a first message is only by its keys, and the mesh, the gNBs and the two ends of a call would all cross loops. It gains nothing on two processors, where SCTP and the collector take half of the second. Two edges for one core do the same today. |
| Packets on several threads within a turn | A packet can change a phone's epoch, its timers and its checkpoint, so each thread would need a tape of its effects, and a thread that is descheduled would stop the loop. |
| Sending from another thread | 8% of the loop, and the outbox's promise through a kill would have two owners. It is the next step. |
| One seal for the link | The vector cipher is now under 4% of the loop. That does not pay for a second format of the radio. |
| A window of idle moves in flight | Moves that wait for a home that is out of reach would fill it. The target's word that it is busy has no such case. |
| Holding back checkpoints too while the target is busy | Tried: a starved run lost 1,493 sessions. A UE that is left behind can be rescued only from its latest. |
