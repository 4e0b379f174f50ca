# Bug 1477: a SIM's texts were failed once another phone had sent one

**Found by** `TestTextingSeedsWhileHomesChange`, seed 28. The fix of [bug 1273](bug-1273-a-late-text-was-not-reported.md) caused it.

**How it showed.** A native phone's texts lay in a core for 10 s. Its SIM went to another phone, which sent to the same number. The first of them was reported as `overtaken`.

**Cause.** A phone with no memory names no earlier part, so its text waits for nothing. The new rule then failed what it had passed.

**Fix.** Such a run fails nothing.

**What is left (open).** The earlier texts arrive late, as in 0.6.0: `TestASIMsTextsKeepTheirOrderAcrossTwoPhones`. Failing them was the attempt above. Waiting would hold every new phone's first text for any dead plane that its SIM had used.

**Test.** `TestAnotherPhonesTextFailsNoneOfItsSIMs`. Without the fix it printed "1 texts are delivered".
