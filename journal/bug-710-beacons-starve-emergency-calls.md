# Bug 710: a plane that its beacons overloaded carried no emergency call

**Found by** the simulation. A plane has 120 calls, each from a socket of its own and standing for 50, and its processors are slowed until they have four times their work. No call was then clear, nor any of three emergency calls that began 2 s later.

**How it was traced.** Each byte that a replica read or sent was charged to its kind, and printed four times a second.

**Cause.** Beacons took 48% of the processors, and reading packets only to drop them 30%. The queue grew past 700 ms, where an emergency's packet may wait 300. It was also a trap. A packet that is dropped unread is not refused, so no phone gave up.
The places lapsed, so the book had no call to end, and the level spared established calls because the book was to end them.

| each adds to the one before | seeds with all three clear |
|---|---|
| [Optional beacons are ended](bug-095-overload.md#four-times-the-calls), which these are not | 0 of 5 |
| A replica whose queue passes 190 ms sheds by lot again, and sends a fifth of its beacons | 1 of 5 |
| A call that dials again stays new until it has heard from its core | 1 of 5 |
| A tenth of the beacons, for as long as the queue is over 60 ms | 7 of 8, and 5 of 6 after other changes |
| Such a queue raises the level, whatever the count of packets | 14 of 15 |
| Tried in place of the last: a phone skips a redial after a level that shed established calls | 14 of 15 |

**What is left.** With the last build a call is unclear in 4 seeds of 60. In a seed of an earlier build that was traced, one of the three loses three uplink frames in its first 100 ms, which is over 1% of those that are judged. The last readings of the 117 calls that have dropped together then hold a replica 370 ms behind.
Letting an emergency's packet wait 400 ms changed nothing. Where the three are lost was not found.
After [the trace of bug 95](bug-095-overload.md#the-trace-of-the-starved-shard) it was 3 seeds of 60. Nothing more was tried.

**Cost.** Beacons that come seldom make a core seem silent, so its calls leave for a refuge if they have one. It is dropping all their packets by then.
At first those beacons also said that the replica had room, as its count of packets was low. Phones then repeated their voice at each change of legs, and `TestTroubleMakesPhonesSendNoMore` failed 2 seeds of 12. They now say that it is full, and it passes 40 of 40.
Beacons every 132 ms, which a phone bears from a full replica, left an emergency call unclear in 1 seed of 12.

**Test.** `TestAnEmergencyCallGetsThroughAPlaneThatItsBeaconsOverload`. `TestAnEmergencyCallLosesNoFramesAsAPlanesOtherCallsDrop` plays a seed that once failed.

**It no longer shows.** The same story was played to trace the lost frames. No emergency call lost any, in 100 seeds with 0.8.0 and in 160 with the fix of [3386](bug-3386-an-emergency-call-on-one-replica.md). So some change before 0.8.0 ended it, and which one was not looked for. The test now asserts the right result.
