# 4285: one loss was listed two to four times

**Found by** a model fixer, in a mixed run of 20 phones that had one processor for the whole federation. About a third of its `loss` lines were copies, dated up to 0.7 s apart.

**The cause.** A phone repeats a report until its core's log has it, and a slow core logs each copy. Each is dated by its own arrival, so they differ. Reports of a silence are joined by time, but those of a loss were not.

**The fix.** A reader keeps the first of those that have one direction and one length, and lie within 2 s. It costs nothing. The test is `TestALossThatIsReportedTwiceHasOneLine`, which fails without it.

That run also had 8 drops of 164 that its checker did not accept. Six were listed at 300 to 520 ms, beside silences at the ear of 200 to 290, and two were dated just outside its margin. Every process was waiting for the processor, so a witness and the ear did see different silences.
