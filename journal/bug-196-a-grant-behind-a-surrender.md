# Bug 196: a request for a grant waited behind another session's surrender

**Found by** a model trying the manual's own caveats.

**How it showed.** A follower of the source died, one phone detached, and 100 calls then made an unforeseen move. All dropped. Once calls could leave a core by renunciation they no longer did,
but none was handed over, and 703 frames were lost.

**Cause.** A surrender is reported only when no replica can be serving the session, which with a dead replica takes its whole forwarding lease of 3 s. It waited at the head of the one ordered stream to the home, and every request behind it.

**Fix.** Such a report now waits in a lane that is never sent. When its barrier is reached, the leader logs a `pass`, which moves it to the end of the stream. To the home that is as if the shard had
logged the report later, so a report can be overtaken by later ones and overtakes none.

| other way | why not |
|---|---|
| A second stream for these reports | A surrender could overtake the confirmation that made its sender the owner, and be ignored. |
| A second stream for requests | So could a request, and the source asks only once. |
| Reorder what the leader has not sent | An earlier leader may have sent it. |

**Cost.** One more commit in the serving shard, a few milliseconds, before a surrender or an unconfirmed release reaches the home. The order was argued, and has no model of its own.

**Test.** `TestAnUnforeseenMoveDoesNotWaitForAnotherPhonesDetach`.
