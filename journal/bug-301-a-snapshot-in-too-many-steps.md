# Bug 301: a snapshot took too many turns of a busy loop

**Found by** a model that read the fix of [220](bug-220-snapshot-costs-an-election.md), which caused it.

**Cause.** A replica takes one step of a snapshot in each turn, and applies nothing until the last. With steps of 512 KiB, 2 million subscribers are 320 turns. If searches or a backup make a turn 20 ms long, that is 6 s with no bar or handover, where one piece had cost 0.6 s and an election.

**How it showed.** With 2 million subscribers and 16 clients searching, the slowest bar took 2.72 s, where it had taken 0.66 s before that fix. With 48, bars got 503 after 5 s, and the leader was unready for 11.6 s. Each was run once.

**Fix.** A step is 8 MiB, about 20 ms. That is 20 turns for the same state. With 16 clients the slowest bar then took 0.61 s, with no election.

**Other ways.** Stepping until a time has passed fits any machine, but needs a clock inside the replica's turn.

**Cost.** A heartbeat may wait sixteen times as long for a step. The pause still grows with the length of a turn.

**Test.** `TestABarWaitsForFewTurnsBehindASnapshot` counts the turns for which a bar waits, and fails with steps of 512 KiB. `TestASnapshotOfManySubscribersIsTakenInSteps` bounds a step from above.
