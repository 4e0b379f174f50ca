# Bug 1444: an export that was taken back wiped debts

**Found by** a model that tested the operator's tools from outside. The fix of [bug 865](bug-865-a-replaced-balance-is-kept.md) caused it, so no release has it.

**How it showed.** An operator exported, barred somebody in the file, and imported it with `--bar-and-balance replace`. Another row's debt of 901,000 bytes was gone.

**Cause.** An export writes a debt as 0, and the home had come to take 0 for a change of one.

**Fix.** An import's 0 leaves a debt as it is, as in 0.6.0. A PUT's still clears it, since a GET shows the true figure.
To export an empty cell would make the debtor postpaid in a federation that lacks it, and would not mend the files that 0.6.0 has written.

**Cost.** An import cannot clear a debt to exactly 0.

**Runs.** The finder's script was right three times, and so were its control and the case of bug 865.

**Test.** `TestAnImportedZeroKeepsADebt`, which printed `leave 0, not -3000` without the fix.
