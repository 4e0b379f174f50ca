# Bug 126: prepaid calls fell silent as they moved

**Found by** a model testing release 0.4 from outside; which part it had was not recorded.

**How it showed.** With no fault, 20 of 360 calls were silent for 400 ms, seemingly with credit left.

**Cause.** The credit had really run out, but the phone told its user only once it had arrived. The first guess, a wait for open bytes to close, was wrong.

**Fix.** It says so at once. See [tables-that-refuse.md](tables-that-refuse.md). Its cost was not recorded.

**Test.** `scenarios/last-credit-in-a-move.yaml`. `TestAPhoneWhoseCreditEndsJustAfterAMoveSaysSoAtOnce` holds the rule: without it the word comes up to 150 ms late in the simulation, and not 400.
