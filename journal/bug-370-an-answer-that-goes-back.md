# Bug 370: a sender took credit back on an answer that contradicted an earlier one

**Found by** the simulation, on seed 15759 with random timers and on ordinary seed 18097, at commit 4eaf321.

**How it showed.** A receiver had split in two. One half answered that it had taken 4,000 bytes, took 1,000 more, and told the home. The other answered 2,000 to a later Close.
The sender took its last 1,000 bytes back, spent them again, and was billed 31,000 of 30,000.

**Cause.** What is lost is what was closed less what was taken. The sender worked that out from each answer alone, so a count that had fallen made the loss greater.

**Fix.** An answer from a phone with a lower count than the sender knows of shows no loss. An honest one is then only late, and the next has all that it had.

**Cost.** What is open to a liar stays open until it answers with no less than before, or its session ends.

**Not covered.** A liar that never contradicts itself to the sender: [bug 218](bug-218-liars-and-starved-gateways.md). Ordinary seed 11631 of the same commit is one.
It answers 1,560 of 3,120 bytes every time, and gives the home a receipt of 1,980.

**Test.** `TestAnAnswerThatGoesBackOnAnEarlierOneGivesNoCreditBack`. Both seeds pass on that commit with this change alone.
