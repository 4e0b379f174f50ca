# Bug 1130: `who-had --at 14:02` failed during an upgrade

**Found by** a model that tried to break recent fixes from outside.

**How it showed.** The new command asked nodes of 0.6.0, which refused: `at_until` is unknown. So did `history ADDRESS`.

**Cause.** The fix of bug 982 sent a new parameter at every level.

**Fix.** Below level 5 the client asks for the holders at the period's start, and for all, and keeps those that began in the period too. `history` then asks by IMSI. Just leaving the parameter out would have brought back the wrong answer.

**Cost.** Up to two more requests, below level 5.

**Test.** `TestAPeriodsHoldersAreFoundAtANodeOfLevel4`.
