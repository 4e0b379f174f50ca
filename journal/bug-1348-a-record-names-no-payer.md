# Bug 1348: a record of rating group 6 named no payer

**Found by** a model that tried to break the fix of bug 949 from outside.

**How it showed.** An application was deleted while its text to another's pattern waited. The record was for `app-`.

**Cause.** The name was looked up when the text arrived.

**Fix.** A text carries its application's name from its intake.

**Runs.** Its first case was right three times on real processes, and so was its control.

**Cost.** Up to 16 bytes for each such text. Level 5.

**Test.** `TestARecordNamesAnApplicationThatWasDeletedWhileItsTextWaited`.
