# Bug 4382: a replica's death dropped the pausing calls of an edge that was short of time

**Found by** a model developer of the nodes, by reading. `standard-disaster` kills a leader in mid-storm, and dropped no call at 3,000. But an edge that is pressed keeps each call to one replica, and a larger storm always presses it.

**How it showed.** With the edge pressed from the start, 122 of 3,960 calls dropped, all at the kill. In the edge's rig it was 14 of 96.

**Cause.** What goes to a replica between its death and the verdict on it is lost. A steady call misses four frames. One in a pause misses one descriptor, and is silent for 320 ms.

| way | what should have mended it | why it did not |
|---|---|---|
| Up | The edge repeats what a dead replica had | It looked at a call's legs only with the next frame, 160 ms later. It repeated nothing to a replica that was over 60% busy. |
| Down | Nothing | The anchor kept no frame. |
| Between two UEs of one core | Nothing | Nor did the sender's replica. |

**Fix.**

- When a replica is found to be down, the edge goes round the calls that use it (`phone/rounds.go`). A frame that followed a pause is repeated even to a busy replica.
- An anchor keeps each frame that follows a pause for 200 ms, and a serving replica each that it switches to a call's only replica. At the verdict they send each call's newest to another (`leg/resend.go`).

No message changes. In the same run no call dropped, and the longest silence was 250 ms.

**That was not enough for an edge with a queue.** It dated the death by when it had *read* the replica's last word, and so repeated nothing that it had sent between the two. It now goes by when that word came, and repeats a call's only frame whatever its age. In the rig, with a queue of 40 ms, two more calls of 96 had dropped.

| not chosen | why |
|---|---|
| A call that pauses keeps both legs | One leg saves a quarter of the edge's loop: 175 and 199 µs for a call-second, against 246 and 258. Every real call pauses. |
| The anchor sends a descriptor's second copy through another replica | That one would soon ask for reports, so the edge would pay for much of a second leg. |
| The anchor repeats when the edge names new legs | That word comes 40 ms after the anchor's own verdict, by calculation. |

**Cost.** An anchor copies about one frame in eight of a call that pauses, and none of a steady one's.

**What is left.** The mended frame is 70 to 90 ms late, so a pausing call has 50 ms in hand for any other delay. The gap is as it was: about 120 ms at its p99.9 when such a replica dies. The other faults of 4056 are not mended: a whole core's death, and a gateway node's.

**Test.** `TestNoCallThatPausesDropsAsItsOnlyReplicaDies`.
