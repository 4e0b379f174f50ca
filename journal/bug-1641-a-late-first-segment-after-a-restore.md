# Bug 1641: after a restore, a text that is out of order fails

**Found by** the model that tested the operator's tools. It is open, and no fix has been tried.

**How it showed.** After a restore, an application sent segment 2, and 8 s later segment 1. All five such texts were reported as `incomplete`, in two runs of two. With a restart in place of the restore all 15 came, as they did with 0.6.0.

**Cause.** It is the cost of [the fix of 1547](bug-1547-a-restore-between-two-segments.md). For two hours a restored home also reads a lone ending as that of a text whose beginning the restore has lost. The two cases send the same segments, so it delivers neither reading.

That fix stays, since its bug was worse: it spliced texts and told nobody, and this failure is reported.

**Test.** `TestATextOutOfOrderOutlastsAPauseJustAfterARestore` is expected to fail.
