# Bug 301: a snapshot took too many turns of a busy loop

**Found by** a model that read the fix of [220](bug-220-snapshot-costs-an-election.md), which caused it.

**Cause.** A replica takes one step of a snapshot in each turn, and applies nothing until the last. With steps of 512 KiB, 2 million subscribers are 320 turns. If searches or a backup make a turn 20 ms long, that is 6 s with no bar or handover, where one piece had cost 0.6 s and an election. This is arithmetic.

**Fix.** A step is 4 MiB, about 10 ms. That is 40 turns for the same state.

**Other ways.** Stepping until a time has passed fits any machine, but needs a clock inside the replica's turn.

**Cost.** A heartbeat may wait eight times as long for a step. The pause still grows with the length of a turn.

**Test.** None fails without it. `TestASnapshotOfManySubscribersIsTakenInSteps` still bounds a step.
