# Bug 1547: a restore between two segments spliced later texts

**Found by** a model that tried to break the fixes of texts from outside.

**How it showed.** A1 came after the backup, and A2 after the restore. All five later texts under that reference were spliced.

**Cause.** The only reading had A2 as the start of a text out of order.

**Fix.** For a restored home's first two hours of waiting, an application's segments with no first one are also read as the end of a lost text.

**Cost.** In that time a text that comes out of order waits 4 to 6 s, and is `incomplete` if its sender pauses before its first segment. A first segment that is lost in any other way stays under [bug 1116](bug-1116-ending-out-of-order.md).

**Test.** `TestAnEndingWhoseBeginningARestoreHasLostSplicesNoTexts`. Without the fix it printed `has ["B1A2" "C1B2"]`.

**Runs.** Its case was right three times on real processes, and so was its control.
