# Bug 4384: a slow handover dropped a pausing call where a steady one survived

**Found by** a model developer of the nodes, among the drops of `standard-disaster` with 7,000 UEs on 16 processors.

**How it showed.** Of 1,343 silences over 300 ms, 1,057 were near a handover. Typically the last descriptor had come up to 160 ms before the UE left, and the next fell into a move that took 140 to 250 ms.

**Cause.** A command waits for a frame, so that the move begins when both directions have just been heard. A direction that had been quiet for 60 ms was left out of that. So a pausing call could begin its move with 160 ms of its 300 spent.

**Fix.** `edge/cue.go` follows descriptors too.

| the call | its command follows |
|---|---|
| Talks both ways | The frame that is close behind the other direction's, as before |
| Pauses one way | The first frame of the other way after a descriptor |
| Pauses both ways | The descriptor that is close behind the other's, so that neither is over 95 ms old |

It follows a descriptor of the downlink by 15 ms, since a busy edge's command can overtake a frame. Only a call that has had two lone frames in a row counts as one that pauses. So a steady call whose core falls silent still goes after 60 ms.

**What it gained.** With 6,000 UEs on 16 processors, 228 calls dropped without it and 33 with it. That is one pair of runs. With 7,000 both builds collapsed.

**The first try waited only 200 ms.** With 10,000 UEs on 32 quiet processors, 11, 16 and 0 calls then dropped just after the leader's kill, at 300 to 330 ms, with hardly a frame lost. In the rig, a descriptor that [a dead replica had had](bug-4382-a-lost-descriptor-dropped-a-pausing-call.md) was given up just before it came, and so met the move too. That fits those drops, which were not traced. It now waits 280 ms.

**Cost.** A pausing call's command waits up to 280 ms, and not 60. The second end of a call between two UEs waits as much longer. If the source's whole core dies in that wait, the move comes too late to save the call.

**Test.** `TestCallsThatPauseOutliveASlowMoveAsSteadyOnesDo` makes each move 160 ms slower. Before the fix 15 calls of 60 dropped, and now none does. `TestNoMoveHoldsUpADescriptorThatIsAlreadyLate` adds a replica's death: with 200 ms two calls of 300 drop.
