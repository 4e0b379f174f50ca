# Bug 1343: texts waited for a part that their home had never had

**Found by** a model that tried to break the fixes of texts from outside.

**How it showed.** A SIM was deleted, and created at another home. A cut-off plane saved its restarted phone's next text, and the phone handed that to a second plane. All its texts were held.

**Cause.** From the fix of [bug 1272](bug-1272-a-restarted-phone-overtakes-its-texts.md). The second copy named its own session as the one that had saved the part before. The first copy, which was right, was dropped as a repeat.

**Fix.** A part keeps what it said once it is saved. Any copy that names a session which the home lacks ends the wait.

**Runs.** Its first case was right three times on real processes, and so was its control.

**Cost.** None. A text that was only carried cannot say that, and waits until its phone is served, for up to two hours.

**Test.** `TestAnotherCopyOfAPartEndsItsWaitForWhatCannotCome`.
