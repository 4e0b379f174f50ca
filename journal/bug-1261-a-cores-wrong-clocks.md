# Bug 1261: a core's wrong clocks had usage charged to the wrong credit

**Found by** a model that read the limits of level 5. The fix of bug 864 charges a count to the month and bundles of its date, and had widened a limit to say so.

**How it showed.** In a Go test, a plane whose clocks were 40 days behind dated its records so. Its bytes missed a bundle that was in force.

**Cause.** Counts were dated by the serving shard's clock, and the parts of a balance by the home's.

| option | verdict |
|---|---|
| The home raises a date to the start of its epoch | A phone that stays at one core would have all its usage dated at its attach. |
| Each batch of counts bears its sender's time | A batch that waited in a cut looks like a slow clock, and a backlog may be from before the clocks were set right. |
| Each renewal of a lease bears the home's time | A third more bytes in most of what an idle plane sends |
| **A leader asks each home for its time every 10 s, and logs any difference** | Chosen |

**Fix.** The leader keeps the home's time against its monotonic clock, and compares at the head of each log entry. So a step of its own clocks misdates nothing, once it has had an answer. [Bug 1330](bug-1330-a-skew-outlived-its-clocks.md) was in the time before that. Counts, records and texts are dated by their home's clock once the two differ by over 2 s.
`spec/skews.pml` is the model.

**Cost.** Two small messages for each home in 10 s, from level 5. A home whose own clocks are mostly wrong now misdates all its subscribers' records, where a plane with right clocks had dated some rightly. They are charged to the month and bundles that the home shows.

**Test.** `TestUsageIsDatedByItsHomesClockWhateverItsCoresReads`.

**A test that the new messages upset.** `TestFollowersOfACutOffLeaderLoseTheirWordInTime` saw recent word 1.53 and 1.54 s after a cut, where 1.5 s are allowed. It read each replica's status as of its control loop's last turn, and an idle loop sleeps.
A real attach wakes the loop first. The test now does too, with the same limit and seeds. Over 150 seeds the word then lasts at most 1.4 s.

## An election or a restart in a cut

Only the leader had the home's time, so its successor went by its own clocks until the cut ended: see [bug 1330](bug-1330-a-skew-outlived-its-clocks.md).

| option | verdict |
|---|---|
| Keep the backlog until the first answer, and date it then | It rewrites outboxes, drafts and texts, and cannot mend what came before a second restart. Not built. |
| **The time travels with the lease** | Chosen |

A replica serves only under a lease, which it has from the home or from a sibling, and never from its disk. So whoever gives it the lease can give it the time, in the same envelope. A shard that restarts whole in a cut has neither, and no usage.
`FOLLOWERS` and `SIBLINGS` in `spec/skews.pml` came first.

**Cost.** Every replica now sends the two small messages, and not only the leader. Among over 16 homes the followers ask their leader.

**Test.** `TestUsageKeepsItsDateThoughACutOffCoreRestartsWithWrongClocks` now has three replicas, a real election and real restarts. Without the fix both cases printed `a record is dated 59m59.995s late`.

**What is left** is a leader that saves usage with no answer yet. One that is elected as it starts has none for a round trip to a sibling. A whole shard has none if every answer since its start has taken over 1.5 s.
To refuse the lease until then would stop all service behind such a link, for the sake of dates that are wrong only if most clocks are. `TestALeaderWithNoAnswerYetDatesUsageRightly` is expected to fail.

## At level 6

[Rating versions](rating-versions.md) take the charge off the date, so wrong clocks now cost only a record's date.

The date is now right too. The invariant was meant to be that a replica with a lease has the time, and it had three holes.

| hole | fix |
|---|---|
| An answer that took over 1.5 s was thrown away. | It still proves that the home's time lies between its figure and that plus the round trip. The replica takes the nearest such time to what it had. So right clocks stay right, and wrong ones err by a round trip. |
| The lease's answer could come without the time's. | A lease counts only with the time. The reason against that is gone, since any answer will do. |
| A leader that had just started logged its followers' usage. | For its first 2 s it drops usage whose home's time it lacks. The follower has that time, and repeats the usage. |

Marking counts as undated was the other way. Every leader that starts would log a mark for each home, and a submitted record has no span.
The wait has an end because an emergency call needs no lease, so nobody may have the time. Its record is then dated by the core's own clocks.

The old test had a lone replica submit a record with no lease, which no packet path does. `TestALeaderWithNoAnswerYetDatesUsageRightly` now has a follower do it, and `TestALeaseBehindASlowLinkComesWithTheHomesTime` has the first two rows.
