# Bug 192: a majority runs, and a bar waits for 21 s

**Found by** a model reviewing the guards.

**How it shows.** One of three is cut off for 5 s and voted out. It returns just as another dies. The two that run commit nothing for 21 s.

**Cause.** The survivor has pledged not to go on with the third for 20 s. Its partner forwards on that pledge, and may vouch for the survivor's next life.

**The log must wait.** Each of these fails on paper:

| way | why not |
|---|---|
| Go on when the third is heard and the partner is not | A partner that is only cut off looks the same. It would forward a barred call for 20 s, and vouch for an emptied survivor that had committed with the third, which loses entries. `spec/run recovery HOLD_ENDS` shows that run. |
| Pledge for 3 s | A restart beside a dead node would then have 3 s, where R5 gives it 20. |
| Take a closed port for a death | Anybody can forge that, and a dead machine sends nothing. |
| Vote a replica out later | The same wait follows a longer cut, and a restart in the meantime stalls the shard for good. |

One wait is both the time that a partner may take to restart and the time that the third is kept out. The two cannot differ while a dead partner looks like one that is cut off.

**Tried.** The first way was built: a bound replica that hears the third, and has had no pledge for 3.1 s, ends its binding. The wait fell from 21.2 s to 4.0 s.
But a committed entry was lost in the run below, and 42 of 100 seeds of `TestChaosInPairs` failed; in those that were read, a replica forwarded on stale state. It was taken out again.

**Why no fix is possible while a pair may restart within 20 s on any disk.** A and B are the pair, and C is the third. Suppose that some protocol lets B and C commit within 5 s of A's death.

| run | what happens | what must follow |
|---|---|---|
| 1 | A dies, and C returns. | B and C commit an entry by 5 s. |
| 2 | C stays dead. B dies, and starts at 6 s on an empty disk. | A and B go on, from A's log. |
| 3 | A is cut off, and C returns. At 6 s C is cut off, B starts on an empty disk, and A hears it. | |

Until 6 s, B and C see in run 3 just what they see in run 1, so they commit. A and B's new life see just what they see in run 2, so they go on without that entry. Only one disk was lost, which the promises allow.
No message or timer tells the runs apart, so one of the two demands has to go. Run 2 is ordinary maintenance beside a dead node, and stops calls if it is refused. Run 1 loses nothing by waiting, and the survivor forwards meanwhile.

A witness outside the shard, such as a home, does not help. B and C could register with it before they commit, but A and B's new life would then have to ask it too. Run 2 must also work in a core that is cut off, so in run 3 they can be cut off from it.

**How narrow it is.** The pair release each other within 80 ms of the third's return, or 130 ms with 20 ms round trips. After any later death the other two went on within 5 s (50 delays, five phases, either partner).

**Test.** `TestAPartnerThatIsOnlyCutOffMayStillVouch` is run 3, and fails with that attempt. `TestThirdStandsInForADeadPartner` holds the wait to 23 s.

## The bar no longer waits

The proof above is about the log. The broken promise was the bar's, and a bar needs no log at the serving shard: its home has committed it, and a profile has a version.

| way | why, or why not |
|---|---|
| The survivor stops forwarding when it hears the third and not its partner | The bar would hold, because every call of the shard would drop for 18 s. |
| The home pushes overdue profiles to every replica | It cannot tell a stalled log from a thin link, and would triple what that link carries. |
| The survivor reads the feed's batches as they come | A batch is sent once, to one replica, and a window of 16,384 entries ends the stream. |
| **The replica asks** (`serving/early.go`) | Chosen. A lease's renewal already says how long the feed is. It queues behind the feed, so one that has waited a second at the replica shows that the log is at fault. |

**The first build failed its test in all six seeds,** at the moment when the log moved again. The third then got a forwarding lease, and served under its old lease from the home, before the feed had been sent again. So a replica that does not forward asks too.

This also covers a shard with no majority whose survivor forwards, and a shard that is starved ([89](bug-089-storm-on-one-machine.md)).

**What is left.** The shard still logs nothing for 21 s, so it takes no attach or handover, and a home takes no change. That is the limit that the proof shows. An unbar waits for a stalled anchor's log.
A release that was proposed just before the stall may commit after it, when the phone has a newer profile than its target said that it had. The target then serves it only once it has that profile too, which it has unless it was cut off from the home meanwhile.

**Test.** `TestABarDoesNotWaitForALogThatStandsStill`.
