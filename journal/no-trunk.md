# No trunk: what a call's packets cost, and what was cut

**Problem.** Nodes took 122 to 131 s in `standard-storm`, where 0.7.0 took 118, and a call-second cost an edge about 314 µs. The plan was a *trunk* between an edge and each replica: one seal for a datagram of many UEs' frames, and second copies dropped unread.

## Where the nodes' time goes

One profiled run of each build, on 32 processors of an EPYC. The second already has this page's changes. The figures are seconds, as sampled.

| | 0.7.0 | level 6 |
|---|---|---|
| Frames: opening, forwarding and sealing | 26.8 | 26.1 |
| `sendmmsg` | 15.5 | 17.3 |
| Waiting and reading, with the lab's links | 13.1 | 11.6 |
| The control loop | 21.7 | 25.5 |
| The disk's two goroutines | 11.0 | 11.6 |
| Go's scheduler and collector | 8.8 | 9.5 |
| **All** | **112.0** | **119.2** |

**Why it rose.** Homes wrote their logs 10,012 times, against 8,008, and dated counts took 0.7 s more. Messages no longer share datagrams with frames, which is probably the 1.8 s of `sendmmsg`. The 0.7.0 run had a noisy host and dropped calls, so it carried 4% fewer frames.

**Wrong guess: that frames were most of it.** They are under a quarter. If they cost nothing, the nodes would be at 0.8 of 0.7.0. Log writes, with their wake-ups, are a larger part. So half cannot be reached on the packet path.

## Why no trunk

In a run on separate machines, the radio's cipher took 3.6% of the nodes' time and 4.7% of the edges'. A trunk would save most of that, and a few cache lines of keys. But a UE's key is also its fence: only the edge that was given an epoch's secret can send under it. With a trunk any edge of the core could name any epoch, and a new proof would be needed. That was not built.

The other half of the plan needs no trunk. A downlink record had an unused byte, which now shows the end of its frame's number (`phone/copies.go`).

| way | why, or why not |
|---|---|
| Drop the copy, and say nothing | Its replica stops sending to a phone whose reports have gaps. |
| Open it, and skip only the rest | It saves about half as much. |
| **Note its counter unopened, if that is the very next, at most 15 times in a row** | Chosen. Somebody who can read and forge on the edge's own link can then cost a UE up to 15 records of leg 1. |
| Drop whichever leg comes second | Leg 0's records are what tell a phone that its first replica lives. And a wrong match could then lose both copies. |

## Each change by itself

| change | gain | kept |
|---|---|---|
| The raw clock is read through the vDSO | 309 to 130 ns a reading. In the table's runs, 2.8 to 0.8 s at the nodes. | Yes |
| Second copies are dropped unread | `BenchmarkCalls`, side by side twice: 142 to 131, and 151 to 143 µs of the loop | Yes |
| An edge with 200 calls and no handover turns every 2 ms | The pair took 3.6 and 3.1 s against 4.8 and 3.5, while the lab took 4.5 and 4.0 against 4.9 and 3.5. So about a fifth, for 0.6 ms more delay. It gains nothing during a storm. | Yes |
| A gateway's lone Acks are taken within an interval | With 2,500 calls and `talk: 48%`, the pair took 3.6 and 4.2 s against 4.8 and 4.7. Counters had shown that those Acks ended three intervals of four. It gains nothing where everybody always talks. | Yes |
| Routes and bearers are fetched a few packets ahead, and a meter's screen with the rest | Not timed by itself. In the table's runs the anchor's and the serving path's frames took 10.4 and 10.2 s, with 4% more of them in the second. | Yes |
| Turns of 3 ms from 20,000 packets a second | Nothing that could be told from noise: 8.4 and 8.0 s against 7.9 and 8.2. The median delay rose 1.5 ms. | No |
| Every run is padded while its link has room ([patch](paths/pad-short-runs.patch)) | 8.1 and 7.7 s against 8.0 and 8.2, for 1.6% more bytes on the feeder | No |

The rows about turns and padding are of 1,710 steady calls on four processors, in turn. There a serving replica turned 466 times a second, and gave the kernel about seven runs of datagrams in each turn.
