# Bugs 3144, 3423 and 4101 to 4103: doubts that were billed

**Found by** a model reader of the design, and one of the journal. Each is a place where an edge could not know, and billed. Bug 3144's own runs left no trace, but its 6,135 bytes fit [4004](bug-4001-forwarded-packets-reached-a-stranger.md) or the first two rows.

| bug | the doubt | now |
|---|---|---|
| 3144 | A successor's first answer proved all that it had inherited, unless the path was down. So 700 ms of a cut were billed. | It waits for the same answers whenever more than three are owed. |
| 4103 | A source's gNB handed packets back while no process read N3. | Unless it has its predecessor's socket, a successor writes off what is unproven of each UE that is being forwarded. |
| 4101 | An overflow of the edge's queue excused every request before it, and so 600 ms of a cut. | An overflow excuses nothing. The answers have had a queue of their own since 3041, so it is rare. |
| 4102 | A gNB left the federation's file during a restart, and its unproven packets were billed. | They come off. |
| 3423 | A member stalled, was cut off as it sent its last piece, and said later that it had left. | That word counts only on one machine, where the requests on either side show a cut, and only while no gap is open. |

**Why three.** A gate holds 45 ms of turns, so a successor cannot know that the last three requests ever left. To await them would write off two rounds of a whole gNB in many takeovers with no fault on N3. So a cut that began within 80 ms of the edge's death was still billed, until [this](#from-80-ms-to-40).

**Cost.** All of it is revenue. A takeover between machines always leaves its last piece unbilled, and a frame of each call that is being handed over. A restart that loses four answers or more leaves their rounds unbilled, and so does an overflow. The gNB's record is longer, by bytes that 0.8.0 ignores.

**Tests.** `TestACutThatAnEdgeDiesInIsNotBilled`, `TestACallOutlivesAKillOfEitherEdgeInMidHandover`, `TestACutThatMeetsAnOverflowIsNotBilled`, `TestWhatAGNBHadYetToProveIsNotBilledIfItLeavesTheFileDuringARestart`, and the case of two machines among the last piece's. Three older tests demanded the bills that these doubts had brought, and were changed in a commit of their own.

## From 80 ms to 40

A second reader called the 80 ms only a choice. A model developer of bills saw that the successor need not know which requests had left. Requests and packets leave in order. If the first unanswered request never left, neither did the later packets, and they come off as unsent. If it did, it may have been lost. So nothing is lost by writing off all that *follows* it, but what left while its answer was on its way to a dead socket.

| option | billed of a cut | unbilled with no cut |
|---|---|---|
| Before: up to three requests are excused | 80 ms | Nothing |
| Only the round before the first unanswered request is billed | 20 ms | One round trip of N3, if its answer finds no reader. Built: two seeds of `TestConditionalHandoversThatCrossTakeovers` then lacked a frame, after one restart. |
| That, and one round more if the successor has not its predecessor's socket | 20 ms, or 40 | Built: seed 58 of `TestWholeEdgeSeeds` lacked a packet. The simulation's restart loses answers, and does not tell its successor so, as a real host does. So this option may be sound, but was not shown to be. |
| **One round more, always** | 40 ms | Nothing, while a round trip of N3 is under 20 ms |
| No round is excused | Only a cut that meets no request | 20 ms of a whole gNB, whenever a request is in the gate or on its way. Only reasoned: it is beyond the lab's 5 ms for a takeover. |

The gNB's record has the number of unanswered requests in bits that 0.8.0 ignores. `TestACutThatEndsWhileTheEdgeIsAwayIsBilledForARoundOrTwo` fails without the change.

**Why no core is exact.** Take an edge that dies just after a request, whose answer nobody reads. In one history N3 was cut since the last answer, and is whole again for the successor. In the other it was never cut. The successor's inputs are the same, and GTP-U has no way to ask a gNB what it has had. So it bills that round in both or in neither, and breaks one half of the promise. It bills it, as it does a cut between two requests, since the other choice would spoil the bills of a single fault.
