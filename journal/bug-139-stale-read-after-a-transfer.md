# Bug 139: a leader that had passed the leadership on answered reads

**Found by** a model testing replicas and disks.

**How it showed.** The way into a stand-in leader was 250 ms slow when it gave the leadership back. 23 to 39 reads there missed top-ups that its successor had confirmed.

**Cause.** A leader answered reads for 500 ms after a quorum last followed it, since followers refuse to vote for that long. A transfer tells them to vote at once.

**Fix.** A read waits until a quorum has acknowledged something that was sent after it came. The leader asks for that at once, and one round serves all the reads of a turn.

**Other ways.** Ending the 500 ms when a transfer begins costs nothing, but the order to campaign may arrive after the transfer has been given up, and a follower that restarts forgets its loyalty. The fix rests on no clock.

**Cost.** One round trip to the nearest follower for each read: about 0.2 ms within a site, and 20 ms where sites are 10 ms apart.

**Test.** `TestAReadWaitsUntilItsLeaderIsConfirmed`, `TestALeaderThatPassedOnIsNotConfirmed`. The first replaces the operator's row of `TestOnlyALeaderWithAQuorumAnswers`, which wanted an answer in the same turn.
