# Bugs 3144, 3423 and 4101 to 4103: doubts that were billed

**Found by** a model reader of the design, and one of the journal. Each is a place where an edge could not know, and billed. Bug 3144's own runs left no trace, but its 6,135 bytes fit [4004](bug-4001-forwarded-packets-reached-a-stranger.md) or the first two rows.

| bug | the doubt | now |
|---|---|---|
| 3144 | A successor's first answer proved all that it had inherited, unless the path was down. So 700 ms of a cut were billed. | It waits for the same answers whenever more than three are owed. |
| 4103 | A source's gNB handed packets back while no process read N3. | Unless it has its predecessor's socket, a successor writes off what is unproven of each UE that is being forwarded. |
| 4101 | An overflow of the edge's queue excused every request before it, and so 600 ms of a cut. | An overflow excuses nothing. The answers have had a queue of their own since 3041, so it is rare. |
| 4102 | A gNB left the federation's file during a restart, and its unproven packets were billed. | They come off. |
| 3423 | A member stalled, was cut off as it sent its last piece, and said later that it had left. | That word counts only on one machine, where the requests on either side show a cut, and only while no gap is open. |

**Why three.** A gate holds 45 ms of turns, so a successor cannot know that the last three requests ever left. To await them would write off two rounds of a whole gNB in many takeovers with no fault on N3. So a cut that begins within 80 ms of the edge's death can still be billed.

**Cost.** All of it is revenue. A takeover between machines always leaves its last piece unbilled, and a frame of each call that is being handed over. A restart that loses four answers or more leaves their rounds unbilled, and so does an overflow. The gNB's record is longer, by bytes that 0.8.0 ignores.

**Tests.** `TestACutThatAnEdgeDiesInIsNotBilled`, `TestACallOutlivesAKillOfEitherEdgeInMidHandover`, `TestACutThatMeetsAnOverflowIsNotBilled`, `TestWhatAGNBHadYetToProveIsNotBilledIfItLeavesTheFileDuringARestart`, and the case of two machines among the last piece's. Three older tests demanded the bills that these doubts had brought, and were changed in a commit of their own.
