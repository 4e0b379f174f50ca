# Bug 1341: grace took a later top-up if the next core reported it

**Found by** a model that tried to break the fixes of bugs 1203 and 1205, on real processes.

**How it showed.** [Bug 1203](bug-1203-grace-bytes-took-later-credit.md)'s phone resumed at another core before the cut ended. 400 kB of its top-up were gone.

**Cause.** The next core dates those bytes after the top-up. [The benefit of the doubt](bug-1205-late-dates-took-other-credit.md) covered only months and bundles that had ended.

**Fix.** If bytes of unknown date exceed the credit of their earliest date, they are charged as of then, up to the end of the grace.

Writing that showed a fault in the fix of 1206: before a session's first bill, the earliest date was 1970. Such bytes are now taken as dated.

**Cost.** Up to 512 KiB may be let off that came after the top-up.

**Tests.** `TestGraceAtACutOffCoreTakesNoTopUpThoughTheNextCoreReportsIt`, `TestASessionsFirstBytesAreNotFromBeforeItsBundle`.

The finder's script was right three times, and so was its control.
