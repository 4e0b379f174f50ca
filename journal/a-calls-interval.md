# A call is carried in intervals

## The problem

An edge played a whole native phone for every packet, and since it has a mirror it also coded, compared and mirrored that phone's books for every frame. Calls alone filled about 85% of the loop in `standard-storm`.

A profile of a real pair with 1,500 calls, on three busy processors, gave 442 µs for a call-second:

| | µs |
|---|---|
| Keeping: the books' coding and commit 22, their differences 46, the mirror's applying them 59 | 127 |
| The phone's logic, with its seals | 103 |
| System calls of both members | 70 |
| Prefetching about 50 cache lines each way | 68 |
| Timers, reports and checkpoints | 18 |
| The rest | 56 |

So the mirror had made keeping the largest part, and any design had to begin with that.

`BenchmarkCalls` in `internal/edge` measures the same without system calls. The real nodes run between the edge's turns, and empty its caches.

## The options

Only the last was built. The others' figures are worked out from the profile.

| option | would save | why not |
|---|---|---|
| Lay the phone's hot fields side by side, and change no logic | About 45 µs | The books would still be written for each frame |
| Compare the books in the loop, and let the mirror store the differences unread | About 95 | Every frame must still have reached the counts |
| A small record of each call's sums, put for each frame | About 100 of the keeping | Each put is a look-up in the index of both members: 27 µs, against 7 for a journal |
| A second packet path for edges, as the skeleton has | Most | Every rule would be written twice |
| **Intervals and a journal** | See below | |

## The design

A phone decides once, when its books are stored, that its call may go on for up to half a second: `phone/interval.go`. The decision is a record of about 130 bytes, with the far end, the flows, what the beacons said, and room in bytes and frames. The room is what can pass before a report, a checkpoint or the end of the credit would come into sight.

A frame that fits is numbered, sealed, judged and delivered by the same functions as any other. It skips the look-ups and the accounts. When the interval ends, the same accounting functions are given the sums.

**Everything else ends the interval first.** The Beam hands out a phone only through two functions that do so, and so does a timer's step. So none of the phone's other 350 methods has to know of intervals. Ending it only where a figure is read was rejected, since one missed reader would be a wrong bill.

**Intervals begin only when books are stored.** That makes the keeping simple: the books say which figures a step adds to, and each frame adds one word and its UE's serial number to the turn's page of a journal (`proxy/journal.go`). The mirror stores a page as any record, unread. A successor links the steps by UE once, and replays a UE's when it restores it. A page goes when no stored books precede it, which is a rule about books and not about time, so a stalled loop cannot lose one.

The gateway's Acks are in the journal too. Without them a successor would still be right, but an edge and a gateway that died together would lose half a second of uplink that they do not lose today.

The retransmission ring stayed with each phone. One ring for the whole Beam would save about 3 µs, and needs back links and a copy at each repeat.

## How it is checked

`TestIntervalsChangeNeitherThePacketsNorWhatASuccessorFinds` gives two phones the same random call, and lets only one begin intervals. After every turn both must have carried the same bytes, and books plus steps must equal the other's books. It fails if Acks are not replayed, if the room ignores the credit, or if a round is called proven one too soon.

The simulation's test of a killed edge did not notice pages that were deleted too early, nor steps that were replayed twice. `TestSuccessorsBillSteadyCallsExactlyFromTheJournal` does.

## What it gained

`BenchmarkCalls/mixed-2500`, without PGO. Each pair of runs was side by side, on a machine with a load of 80.

| µs a call-second | before | intervals |
|---|---|---|
| The loop | 278, 240 | 164, 173 |
| The stream, at both members | 137, 126 | 44, 54 |

Wrong guess: that the loop would fall to a third. Its time was thought to be cache misses, but with huge pages it is mostly instructions, in a long tail with no function above 8%.
