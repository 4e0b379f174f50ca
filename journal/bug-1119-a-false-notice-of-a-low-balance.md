# Bug 1119: a PUT of a plan and a balance sent a false `balance.low`

**Found by** a model that tried to break the fix of bug 869, which had caused it. No release had it.

**Cause.** The plan and the balance are two commits, and the balance between them was zero.

**Fix.** A request's steps are judged together, at their end. Another order of the steps would only move the false notice to a subscriber who joins a plan with an allowance.

**Test.** `TestAPutOfAPlanAndABalanceIsOneChange`.
