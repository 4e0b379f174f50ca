# Bug 1043: a thin link still overflows before it is measured (open)

**Found by** a model that traced tests which passed by luck. This is what bugs [1041](bug-1041-second-legs-overfill-thin-links.md) and [1042](bug-1042-second-legs-come-back-late.md) left.

**Cause.** A sender learns of a queue a round trip after it began, and admission acts a round trip after that. Load that rises faster overflows the link first. Calls are periodic, so the same few lose every frame meanwhile.

| test | failed before | fails now | what the failures show |
|---|---|---|---|
| `TestAStormOntoThinLinksHurtsNoSettledCall` | 1 seed of 8 | 0 deals of 6 | See below. |
| `TestTheSecondLegCausesNoOverload`, with queues of 10 ms | 6 deals of 16 | 6 of 16 | All calls begin in one instant, with both legs. In the four that were traced, one to four calls lose 120 or 140 ms before the gates shut, where 100 is allowed. |
| The same, where one leg does not fit | 3 of 16 | 2 of 16 | Not traced |
| `TestLegOneIsWholeASecondAfterTheFeedersHaveRoom` | 8 of 16 | 4 of 16 | 1 to 7 second copies are shed late. |
| `TestALinkThatIsTooThinForItsCallsKeepsRoomForMessages` | 2 of 16 | 1 of 16 | A message waited 2,508 ms, where 2,500 is allowed. Not traced. |

The mesh's tests are dealt anew only by a change to the mesh.

**Not tried.** A gate that begins by opening would spare the first frames, but leave every new peer's calls on one leg for 750 ms. A relay could refuse second legs on a link with a queue, but cannot tell them from first legs that have no other way.

## The ordinary storm

It had begun to fail under its own seed. A trace found bugs [1320](bug-1320-second-legs-stay-on-a-thin-relay.md) and [1321](bug-1321-thinning-left-a-queue-at-the-brink.md). A settled call may lose 9 frames.

| rules | most frames that a settled call lost, in each deal |
|---|---|
| Before | 10, 4, 3, 1 and five times none |
| Those fixes, but for the alternate's longer rest | 3, 3, 2 and six times none |
| The same, thinning a fifth deeper, and already at a short queue | 2, 1 and seven times none. Dropped: busy hosts have short queues all the time. |
| With a rest of 10 s, and calls made whole by degrees | 1 and eleven times none. Dropped: after a passing queue, calls were still unclear under 6 seeds of 6. |
| With that rest, and the room kept whenever thinning ends | 5, 1 and thirteen times none. No gain. |

`thin-target.yaml` was played at a tenth of its size, with links of 14 Mbit/s, on two or three processors. It needs all 100 settled calls clear, and 200 in all.

| build | settled calls clear; all clear |
|---|---|
| Before | 93; 206 |
| With 1320 and 1321 | 90; 224. 100; 239. 100; 243. 100; 254. 100; 267. In shorter runs, 100; 283 and 80; 180. |
| With the first fix of [1323](bug-1323-a-trial-goes-by-wrong-findings.md), and no late turn | 100; 273. 100; 217 |
| The same, on a machine that stalled: 16 to 60 late turns | 100; 196. 28; 51. 99; 204. 100; 132 |
| With all the fixes, and 0 to 13 late turns | 0; 0. 100; 269. 100; 261. 100; 265. 76; 156 |

So it still fails two seeds of five. The run with no clear call was not traced, as its records were not kept. Its seed was played again for a trace, and gave 100; 260.

At full size it was played on 10 processors beside two other scenarios, which is too few. Each figure is the calls that were clear, of the 2,000 needed, and the 99th percentile of the lab's lateness in ms:

| build | six seeds |
|---|---|
| 2e3075e0 | 782, 60; 1,527, 25; 714, 118; 1,711, 20; 1,634, 14; 2,229, 6 |
| 16b1008c, with [the changes for a starved shard](bug-095-overload.md#the-trace-of-the-starved-shard) | 1,236, 28; 802, 43; 1,888, 43; 605, 7; 1,367, 43; 2,079, 11 |

The run with 605 was calm, and dropped 196 settled calls. It was not traced, so those changes are not ruled out as its cause.

## The sudden storm

Others' second legs fill 97% of the link before it begins. Its first 200 ms admit 60 calls, and the queue is full before any report shows it. 1.5 s later the deferred calls all come, since no limit is proved. Then 140 phones resume at once.

| tried | settled calls clear, of 24, in two or three deals |
|---|---|
| All the fixes above | 0 |
| Every reservation keeps to 15% a second | 0 and 0 |
| To 100% a second, and any queue refuses calls: [the patch](paths/pace-every-reservation.patch) | 10 and 7 |

That patch would also refuse calls for a stall, and slow every storm onto a link with room. Only a measure of the link before the storm tells the two apart. A train of padding, sent when a move is announced, could give one. It was not tried.

**Tests.** `TestASuddenStormOntoThinLinksHurtsNoSettledCall` is expected to fail. So are `TestLegOneIsAlwaysWholeASecondAfterAShortQueue` and `TestCallsThatBeginTogetherLoseLittleBehindAShortQueue`, which search seeds, and so show their faults under any deal. The last has lost a call 240 ms.
