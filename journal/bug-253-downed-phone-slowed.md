# A phone whose interface had been down was slowed as a liar

**Found by** a model testing the fix of fault 229, which together with that of fault 163 caused it.

**How it showed.** The interface was down for 3 s under 12 Mbit/s. For up to 9 s afterwards the phone got 32 packets a second of 1,500. After 450 s down, the home named it.

**Cause.** The phone acknowledged the records, and counted nothing. That is just what a liar does.

**Fix.** A phone that can take nothing acknowledges nothing, so its replica stops after 256 kB.

Working that out showed a second fault in the fix of 163: [bug 271](bug-271-a-fade-slows-a-fast-download.md).

**Cost.** None.

**Test.** `TestAPhoneThatCanTakeNothingForAWhileIsNotSlowedAfterwards`.
