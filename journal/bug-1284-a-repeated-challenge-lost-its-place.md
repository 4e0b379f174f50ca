# Bug 1284: a UE's earlier attach displaced its later one

**Found by** `TestWholeEdgeSeeds`, at seed 31 of one deal.

**How it showed.** A UE was deregistered 300 ms after it had got its session.

**Cause.** It had left four challenges unanswered at one edge, answered a fifth at another, been switched off, and come back to the first. The home repeated the fourth, as it does for a flood. Sessions are ordered by their challenges, so the attach that the other edge was still repeating counted as the later.

**Fix.** A leader repeats no challenge that is older than one which the SIM has answered. Only the SIM can bring that about, so a flood costs no more than before.

**Test.** `TestNoChallengeIsRepeatedBehindALaterOneThatWasAnswered`.
